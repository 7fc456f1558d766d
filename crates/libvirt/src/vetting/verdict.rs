//! The answers to vetting's two questions.

/// What vetting has against a domain. Each list is in the order of the XML, with no repeats.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// Why starting it would harm the host, whoever has sent it.
    pub veto: Option<String>,
    /// Why it is not known to be safe to start.
    pub risks: Vec<String>,
    /// Why the engine cannot carry it.
    pub blockers: Vec<String>,
}

impl Verdict {
    /// Whether a destination may give the XML to its libvirt, for either carrier. A source `is_trusted`
    /// by the proxy's grant or by the operator's consent.
    pub fn may_start(&self, is_trusted: bool) -> Result<(), String> {
        let risk = self.risks.first().filter(|_| !is_trusted);
        self.veto.as_ref().or(risk).cloned().map_or(Ok(()), Err)
    }

    /// Whether the engine can carry the domain, and it [may start](Self::may_start).
    pub fn for_engine(&self, is_trusted: bool) -> Result<(), String> {
        let first = self.veto.as_ref().or(self.blockers.first());
        first.cloned().map_or_else(|| self.may_start(is_trusted), Err)
    }

    pub(super) fn risk(&mut self, reason: String) {
        add_once(&mut self.risks, reason);
    }

    pub(super) fn block(&mut self, reason: String) {
        add_once(&mut self.blockers, reason);
    }

    pub(super) fn refuse(&mut self, reason: String) {
        self.risk(reason.clone());
        self.block(reason);
    }

    /// Notes what the list's mark for `<what>` says, if the list has it at all.
    pub(super) fn judge(&mut self, word: Option<&str>, what: impl Fn() -> String) {
        if word.is_none_or(|it| it.starts_with('^')) {
            self.risk(format!("<{}> is not known to be safe to start", what()));
        }
        if word.is_none_or(|it| it.starts_with('~')) {
            self.block(format!("<{}> is untested with decant's engine", what()));
        }
    }
}

/// Hostile XML must not make the lists long, or this slow.
fn add_once(reasons: &mut Vec<String>, reason: String) {
    const MAX_REASONS: usize = 32;
    if reasons.len() < MAX_REASONS && !reasons.contains(&reason) {
        reasons.push(reason);
    }
}
