//! Metrics for Prometheus. Counters live as long as their process; gauges are read afresh at each
//! scrape.

use std::time::UNIX_EPOCH;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use decant_api::word;
use decant_trust::Identity;
use prometheus::core::Collector;
use prometheus::{GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use serde::Serialize;

/// The answer to one scrape. It panics at a bad or repeated name, since names are constants.
pub struct Scrape(Registry);

impl Scrape {
    /// Starts with the metrics that every daemon has.
    pub fn begin(identity: Option<&Identity>) -> Self {
        let this = Self(Registry::new());
        let version = [([env!("CARGO_PKG_VERSION").to_owned()], 1.0)];
        this.gauges("decant_build_info", "The release that is running.", ["version"], version);
        if let Some(identity) = identity {
            let expiry = identity.expiry().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
            this.gauge(
                "decant_certificate_expiry_timestamp_seconds",
                "When its certificate expires; 0 if peers refuse it already.",
                expiry.unwrap_or_default().as_secs_f64(),
            );
        }
        this
    }

    /// Adds a counter or a histogram.
    pub fn add(&self, metric: &(impl Collector + Clone + 'static)) {
        self.0.register(Box::new(metric.clone())).expect("names differ");
    }

    /// Adds a gauge with no labels.
    pub fn gauge(&self, name: &str, help: &str, value: f64) {
        self.gauges(name, help, [], [([], value)]);
    }

    /// Adds a gauge with labels. Values with the same labels add up.
    pub fn gauges<const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        values: impl IntoIterator<Item = ([String; N], f64)>,
    ) {
        let gauges = GaugeVec::new(Opts::new(name, help), &labels).expect("names are valid");
        for (labels, value) in values {
            gauges.with_label_values(&labels).add(value);
        }
        self.add(&gauges);
    }

    /// Adds a count of `items` by kind. Each of `kinds` is there even at zero, so that alerts can
    /// compare it.
    pub fn count_by_kind<T: Serialize + PartialEq>(
        &self,
        name: &str,
        help: &str,
        (label, kinds): (&str, impl IntoIterator<Item = T>),
        items: impl IntoIterator<Item = T>,
    ) {
        let mut counts: Vec<_> = kinds.into_iter().map(|kind| (kind, 0.0)).collect();
        for item in items {
            match counts.iter_mut().find(|(kind, _)| *kind == item) {
                Some((_, count)) => *count += 1.0,
                None => counts.push((item, 1.0)),
            }
        }
        let counts = counts.into_iter().map(|(kind, count)| ([word(kind)], count));
        self.gauges(name, help, [label], counts);
    }
}

impl IntoResponse for Scrape {
    fn into_response(self) -> Response {
        let text = TextEncoder::new().encode_to_string(&self.0.gather());
        ([(CONTENT_TYPE, TEXT_FORMAT)], text.expect("no gathered family is empty")).into_response()
    }
}
