//! What a list's query may ask for. With no `limit`, the answer is the whole list.
//!
//! With one, an answer that is not the last has the header [`CURSOR_HEADER`], whose value is the
//! `cursor` for the next. All pages are cut from one snapshot, so together they show one moment. A
//! cursor that has expired, or is another leader's, is refused with `conflict`: start again.

use std::num::NonZeroUsize;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::controller::{Drain, Host};
use crate::{Phase, Vm, VmState};

/// The header of a page that others follow.
pub const CURSOR_HEADER: &str = "decant-cursor";

/// The query of a list.
pub trait ListQuery: Clone + Serialize {
    /// Its `limit` and its `cursor`.
    fn paging(&mut self) -> (&mut Option<NonZeroUsize>, &mut Option<String>);
}

/// Declares a query with these filters. A query string cannot have nested or flattened numbers.
macro_rules! list_query {
    ($(#[$doc:meta])* $name:ident { $($(#[$about:meta])* $filter:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $($(#[$about])* pub $filter: Option<$type>,)*
            /// The most entries in the answer.
            #[param(value_type = Option<usize>, minimum = 1)]
            pub limit: Option<NonZeroUsize>,
            /// The last answer's `decant-cursor` header. The filters stay those of the first page.
            pub cursor: Option<String>,
        }

        impl ListQuery for $name {
            fn paging(&mut self) -> (&mut Option<NonZeroUsize>, &mut Option<String>) {
                (&mut self.limit, &mut self.cursor)
            }
        }
    };
}

list_query! {
    /// Which VMs to list.
    VmQuery {
        /// Only the VMs of this name.
        name: String,
        /// Only the VMs that have this in their name, their host's or their UUID, in either case.
        search: String,
        /// Only the VMs on this host.
        host: String,
        /// Only the VMs in this state.
        #[param(inline)]
        state: VmState,
    }
}

list_query! {
    /// Which hosts to list.
    HostQuery {
        /// Only the hosts in this rack.
        rack: String,
        /// Only the hosts in this state.
        #[param(inline)]
        state: HostState,
        /// Only the hosts that are not known to run this kernel.
        not_on: String,
    }
}

list_query! {
    /// Which migrations to list.
    MigrationQuery {
        /// Only the migrations of VMs of this name.
        vm: String,
        /// Only the migrations from or to this host.
        host: String,
        /// Only the migrations in this phase.
        #[param(inline)]
        phase: Phase,
    }
}

list_query! {
    /// Which of the moves that have ended to list: those of [a report](crate::report).
    PastMoveQuery {
        /// The period is this many milliseconds up to now, and not the latest rollout's.
        last_ms: u64,
        /// The period is this rollout's, and not the latest one's.
        rollout: u64,
        /// Only the moves that left this host.
        host: String,
        /// Only the moves of VMs of this name.
        vm: String,
    }
}

/// A word in a host's state. A host is one of the first six, and may be `unreachable` too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum HostState {
    /// The host takes VMs.
    Open,
    /// The host takes no further VM, and has no drain.
    Cordoned,
    /// The host is being emptied to gather spare memory, and then opens again.
    Consolidating,
    /// The host's VMs are leaving.
    Draining,
    /// The host's drain cannot go on.
    Blocked,
    /// The host may be rebooted.
    Drained,
    /// The host's agent does not answer.
    Unreachable,
}

impl HostState {
    /// Every state.
    pub const ALL: [Self; 7] = {
        use HostState::*;
        [Open, Cordoned, Consolidating, Draining, Blocked, Drained, Unreachable]
    };

    /// A host's state, whether or not it answers.
    pub fn of(host: &Host) -> Self {
        match host.drain {
            Some(Drain::Draining) => Self::Draining,
            Some(Drain::Blocked { .. }) => Self::Blocked,
            Some(Drain::Drained) => Self::Drained,
            None if host.consolidating => Self::Consolidating,
            None if host.cordoned => Self::Cordoned,
            None => Self::Open,
        }
    }
}

impl VmQuery {
    /// Whether a VM passes the filters.
    pub fn matches(&self, vm: &Vm) -> bool {
        let has = |words: String| {
            let uuid = vm.spec.settings["uuid"].as_str().unwrap_or_default();
            [&vm.spec.name, &vm.host, uuid].iter().any(|it| it.to_lowercase().contains(&words))
        };
        self.name.as_ref().is_none_or(|name| *name == vm.spec.name)
            && self.search.as_deref().map(str::to_lowercase).is_none_or(has)
            && self.host.as_ref().is_none_or(|host| *host == vm.host)
            && self.state.is_none_or(|state| state == vm.state)
    }
}

impl HostQuery {
    /// Whether a host passes the filters.
    pub fn matches(&self, host: &Host) -> bool {
        let is_in = |state| match state {
            HostState::Unreachable => !host.reachable,
            _ => state == HostState::of(host),
        };
        (self.rack.is_none() || self.rack == host.rack)
            && self.state.is_none_or(is_in)
            && self.not_on.as_ref().is_none_or(|kernel| host.is_not_on(kernel))
    }
}

impl MigrationQuery {
    /// Whether a VM's migration between these hosts passes the filters.
    pub fn matches(&self, vm: &str, hosts: [&String; 2], phase: Phase) -> bool {
        self.vm.as_ref().is_none_or(|wanted| wanted == vm)
            && self.host.as_ref().is_none_or(|wanted| hosts.contains(&wanted))
            && self.phase.is_none_or(|wanted| wanted == phase)
    }
}
