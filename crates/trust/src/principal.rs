//! A role and a name, written in a certificate as the DNS name `NAME.ROLE.decant`.

use rustls::pki_types::{CertificateDer, DnsName, ServerName};

use crate::Error;

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Principal {
    /// A person or script that commands the controller.
    Operator(String),
    /// A controller, which commands agents.
    Controller(String),
    /// A host's agent.
    Host(String),
    /// A collector of metrics, which may ask for nothing else.
    Monitor(String),
    /// A person who may look at the controller's page and lists, and change nothing.
    ///
    /// Its role is one that 0.3.0 does not know, so a daemon of that release closes its connection.
    Viewer(String),
}

impl Principal {
    /// What every controller is called. They stand in for each other, so callers need not tell them apart.
    pub fn controller() -> Self {
        Self::Controller("controller".into())
    }

    /// Reads who holds a certificate. This verifies nothing: take it from a finished handshake.
    pub fn of(certificate: &CertificateDer<'_>) -> Result<Self, Error> {
        let parsed = webpki::EndEntityCert::try_from(certificate).or(Err(Error::NoPrincipal))?;
        parsed.valid_dns_names().find_map(Self::from_dns_name).ok_or(Error::NoPrincipal)
    }

    /// The name without the role.
    pub fn name(&self) -> &str {
        let (Self::Operator(name)
        | Self::Controller(name)
        | Self::Host(name)
        | Self::Monitor(name)
        | Self::Viewer(name)) = self;
        name
    }

    /// What a client demands of a server that should be this principal.
    ///
    /// If no certificate can hold the name, neither can any match the result.
    pub fn server_name(&self) -> ServerName<'static> {
        let nobody = || DnsName::try_from("nobody.invalid").expect("a valid DNS name");
        ServerName::DnsName(self.dns_name().unwrap_or_else(|_| nobody()))
    }

    /// Fails unless a certificate can hold the name.
    pub fn check(&self) -> Result<(), Error> {
        self.dns_name().map(drop)
    }

    pub(crate) fn dns_name(&self) -> Result<DnsName<'static>, Error> {
        DnsName::try_from(format!("{}.{}.decant", self.name(), self.role()))
            .map_err(|_| Error::BadName(self.name().into()))
    }

    pub(crate) fn from_dns_name(dns_name: &str) -> Option<Self> {
        match dns_name.strip_suffix(".decant")?.rsplit_once('.')? {
            (name, "operator") => Some(Self::Operator(name.into())),
            (name, "controller") => Some(Self::Controller(name.into())),
            (name, "host") => Some(Self::Host(name.into())),
            (name, "monitor") => Some(Self::Monitor(name.into())),
            (name, "viewer") => Some(Self::Viewer(name.into())),
            _ => None,
        }
    }

    /// The role without the name.
    pub fn role(&self) -> &'static str {
        match self {
            Self::Operator(_) => "operator",
            Self::Controller(_) => "controller",
            Self::Host(_) => "host",
            Self::Monitor(_) => "monitor",
            Self::Viewer(_) => "viewer",
        }
    }
}

impl std::fmt::Display for Principal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} `{}`", self.role(), self.name())
    }
}
