//! The host's metrics, which are all worked out from what it reports anyway.

use std::sync::Arc;

use decant_api::agent::Report;
use decant_api::overview::MigrationSummary;
use decant_api::{BrownoutMiss, Migration, Phase, Stats, VmState, word};
use decant_http::Scrape;
use prometheus::{Histogram, IntCounter, IntCounterVec, exponential_buckets, histogram_opts, opts};

use crate::moving::Moving;

/// Running totals since this agent started.
pub struct Totals {
    host: String,
    /// Migrations whose end is not counted yet, with what has been counted of each.
    followed: Vec<(Arc<dyn Moving>, Stats)>,
    ended: IntCounterVec,
    sent_bytes: IntCounter,
    delta_pages: IntCounter,
    delta_saved_bytes: IntCounter,
    compression_saved_bytes: IntCounter,
    refused_deltas: IntCounter,
    remote_faults: IntCounter,
    streams_replaced: IntCounter,
    stalls: IntCounter,
    pause: Histogram,
    brownout: Histogram,
    brownout_misses: IntCounterVec,
    duration: Histogram,
}

impl Totals {
    /// `recovered` are migrations that an earlier agent began. Their past is not counted again.
    pub fn new(host: &str, recovered: Vec<Arc<dyn Moving>>) -> Self {
        let counter = |name, help| IntCounter::new(name, help).expect("the name is valid");
        let histogram = |name, help, least, count| {
            let buckets = exponential_buckets(least, 2.0, count).expect("the buckets rise");
            Histogram::with_opts(histogram_opts!(name, help, buckets)).expect("the name is valid")
        };
        let ended =
            opts!("decant_agent_migrations_ended_total", "Migrations, as this host saw them end.");
        let ended =
            IntCounterVec::new(ended, &["direction", "outcome"]).expect("the name is valid");
        // A series must be seen at zero for its first step to count as an increase.
        for direction in ["in", "out"] {
            for outcome in MigrationSummary::OUTCOMES {
                ended.with_label_values(&[direction, outcome]);
            }
        }
        let misses = opts!(
            "decant_agent_brownout_misses_total",
            "Moves from this host whose brownout was over its goal."
        );
        let brownout_misses = IntCounterVec::new(misses, &["cause"]).expect("the name is valid");
        for cause in BrownoutMiss::ALL {
            brownout_misses.with_label_values(&[word(cause)]);
        }
        let unfinished = |moving: Arc<dyn Moving>| {
            let Migration { phase, stats, .. } = moving.migration();
            (!phase.is_over()).then_some((moving, stats))
        };
        Self {
            host: host.into(),
            followed: recovered.into_iter().filter_map(unfinished).collect(),
            ended,
            sent_bytes: counter("decant_agent_sent_bytes_total", "Bytes of frames of pages sent."),
            delta_pages: counter("decant_agent_delta_pages_total", "Pages sent as deltas."),
            delta_saved_bytes: counter(
                "decant_agent_delta_saved_bytes_total",
                "Bytes by which those deltas were shorter than their pages.",
            ),
            compression_saved_bytes: counter(
                "decant_agent_compression_saved_bytes_total",
                "Bytes by which compression shortened frames.",
            ),
            refused_deltas: counter(
                "decant_agent_refused_deltas_total",
                "Deltas that did not fit the copy held here, and whose pages came again whole.",
            ),
            remote_faults: counter(
                "decant_agent_remote_faults_total",
                "Pages that arriving guests had to wait for.",
            ),
            streams_replaced: counter(
                "decant_agent_streams_replaced_total",
                "Bulk streams that broke or stalled.",
            ),
            stalls: counter(
                "decant_agent_stalls_total",
                "Times that a migration made no progress for 2 s.",
            ),
            pause: histogram(
                "decant_agent_downtime_seconds",
                "Downtime: from pausing a guest until hearing that it runs on its destination.",
                0.001,
                14,
            ),
            brownout: histogram(
                "decant_agent_brownout_seconds",
                "How long guests that left this host ran with pages missing.",
                0.00625,
                14,
            ),
            brownout_misses,
            duration: histogram(
                "decant_agent_migration_duration_seconds",
                "How long completed migrations from this host took.",
                0.25,
                14,
            ),
        }
    }

    /// Counts a new migration from its start.
    pub fn follow(&mut self, moving: Arc<dyn Moving>) {
        self.followed.push((moving, Stats::default()));
    }

    /// Counts what has happened since the last call.
    pub fn update(&mut self) {
        for (moving, counted) in std::mem::take(&mut self.followed) {
            let migration = moving.migration();
            let now = &migration.stats;
            self.sent_bytes.inc_by(now.sent_bytes - counted.sent_bytes);
            self.delta_pages.inc_by(now.delta_pages - counted.delta_pages);
            self.delta_saved_bytes.inc_by(now.delta_saved_bytes - counted.delta_saved_bytes);
            self.compression_saved_bytes
                .inc_by(now.compression_saved_bytes - counted.compression_saved_bytes);
            self.refused_deltas.inc_by(now.refused_deltas - counted.refused_deltas);
            self.remote_faults.inc_by(now.remote_faults - counted.remote_faults);
            self.streams_replaced.inc_by(now.streams_replaced - counted.streams_replaced);
            self.stalls.inc_by(now.stalls - counted.stalls);
            if migration.phase.is_over() {
                self.count_end(migration);
            } else {
                self.followed.push((moving, migration.stats));
            }
        }
    }

    fn count_end(&self, migration: Migration) {
        let is_source = migration.source == self.host;
        if let Some(downtime_us) = migration.stats.downtime_us {
            self.pause.observe(downtime_us as f64 / 1e6);
        }
        if let [first, .., last] = migration.timeline[..]
            && is_source
            && migration.phase == Phase::Completed
        {
            self.duration.observe(last.at_us.saturating_sub(first.at_us) as f64 / 1e6);
            if let Some(brownout_us) = migration.stats.postcopy_us {
                self.brownout.observe(brownout_us as f64 / 1e6);
            }
            if let Some(cause) = migration.stats.brownout_miss {
                self.brownout_misses.with_label_values(&[word(cause)]).inc();
            }
        }
        if let Some(outcome) = MigrationSummary::from(migration).outcome() {
            self.ended.with_label_values(&[if is_source { "out" } else { "in" }, outcome]).inc();
        }
    }

    pub fn show(&mut self, scrape: &Scrape) {
        self.update();
        scrape.add(&self.ended);
        for counter in [
            &self.sent_bytes,
            &self.delta_pages,
            &self.delta_saved_bytes,
            &self.compression_saved_bytes,
            &self.refused_deltas,
            &self.remote_faults,
            &self.streams_replaced,
            &self.stalls,
        ] {
            scrape.add(counter);
        }
        scrape.add(&self.pause);
        scrape.add(&self.brownout);
        scrape.add(&self.brownout_misses);
        scrape.add(&self.duration);
    }
}

/// Adds the gauges, which come from the host's report.
pub fn show_report(report: &Report, scrape: &Scrape) {
    let states = report.vms.iter().map(|vm| vm.state);
    scrape.count_by_kind(
        "decant_agent_vms",
        "Copies of VMs here.",
        ("state", VmState::ALL),
        states,
    );
    scrape.gauges(
        "decant_agent_kernel_info",
        "1 for the kernel that this host runs.",
        ["kernel"],
        report.kernel.iter().map(|kernel| ([kernel.clone()], 1.0)),
    );
    let living = report.vms.iter().filter(|vm| vm.state != VmState::Failed);
    let used_mib: u64 = living.map(|vm| vm.spec.memory_mib).sum();
    scrape.gauge(
        "decant_agent_memory_used_bytes",
        "The RAM of the VMs here.",
        (used_mib << 20) as f64,
    );
    let capacity = report.capacity_mib as f64 * f64::from(1 << 20);
    scrape.gauge(
        "decant_agent_memory_capacity_bytes",
        "The limit on this host's VMs' RAM.",
        capacity,
    );
    let set_aside = decant_domain::set_aside_files().unwrap_or_default();
    scrape.gauge(
        "decant_agent_set_aside_bytes",
        "The space of the old files that decant has set aside here.",
        set_aside.iter().map(|it| it.bytes).sum::<u64>() as f64,
    );
    let seeds = report.seeds.clone().unwrap_or_default();
    let partial = seeds.kept.iter().filter(|seed| seed.expires_ms.is_some());
    scrape.gauge(
        "decant_agent_seed_bytes",
        "The space that copies ahead, and the partial copies of failed moves, take or have booked here.",
        partial.map(|seed| seed.bytes).sum::<u64>() as f64,
    );
    scrape.gauge(
        "decant_agent_seed_stale_bytes",
        "What the copies ahead of this host's disks lack.",
        seeds.sending.iter().map(|seed| seed.stale_bytes).sum::<u64>() as f64,
    );

    scrape.gauge(
        "decant_agent_undefined_domains",
        "Domains that moved here, and whose definitions libvirt has refused.",
        decant_domain::definition::count_refused() as f64,
    );

    let under_way = || report.migrations.iter().filter(|it| !it.phase.is_over());
    let (help, phases) =
        ("Migrations under way, in or out.", under_way().map(|it| it.phase.shown_for(it.engine)));
    scrape.count_by_kind("decant_agent_migrations", help, ("phase", Phase::UNDER_WAY), phases);
    let each_leaving = |name, help, figure: fn(&Stats) -> Option<f64>| {
        let leaving = under_way().filter(|it| it.source == report.host);
        let values = leaving.filter_map(|it| Some(([it.vm.clone()], figure(&it.stats)?)));
        scrape.gauges(name, help, ["vm"], values);
    };
    each_leaving("decant_agent_remaining_bytes", "A leaving VM's RAM still to send.", |it| {
        Some(it.remaining_bytes as f64)
    });
    each_leaving("decant_agent_dirty_bytes_per_second", "A leaving VM's dirty rate.", |it| {
        Some(it.dirty_rate as f64)
    });
    each_leaving("decant_agent_throttle_ratio", "A leaving VM's auto-converge throttle.", |it| {
        Some(f64::from(it.throttle_percent) / 100.0)
    });
    each_leaving(
        "decant_agent_brownout_forecast_seconds",
        "A leaving VM's brownout, if it switched over now.",
        |it| Some(it.brownout_forecast_us? as f64 / 1e6),
    );
}
