//! Reads one cloud's settings from `clouds.yaml`.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use super::{Config, Error};

/// One cloud's entry, with its secrets and its profile merged in.
#[derive(Clone, PartialEq)]
pub(super) struct Cloud {
    file: PathBuf,
    entry: Value,
    pub region: Option<String>,
}

impl Cloud {
    pub fn load(Config { cloud, clouds_file: file, region }: &Config) -> Result<Self, Error> {
        let mut all = read(file)?;
        merge(&mut all, read_beside(file, "secure")?);
        let names = Vec::from_iter(all["clouds"].as_object().into_iter().flat_map(|it| it.keys()));
        let name = match (cloud, &names[..]) {
            (None, [name]) => *name,
            (Some(name), _) if names.contains(&name) => name,
            (_, []) => return Err(invalid(file, "it has no `clouds`")),
            _ => {
                return Err(invalid(
                    file,
                    format!("set `cloud` in [openstack] to one of {names:?}"),
                ));
            }
        };
        let (own, mut entry) = (all["clouds"][name].clone(), Value::Null);
        if let Some(profile) = own["profile"].as_str().or(own["cloud"].as_str()) {
            entry = read_beside(file, "clouds-public")?["public-clouds"][profile].clone();
        }
        merge(&mut entry, own);

        let mut this = Self { file: file.clone(), entry, region: None };
        let regions = this.entry["regions"].as_array().cloned().unwrap_or_default();
        let name_of = |it: &Value| it.as_str().or(it["name"].as_str()).map(String::from);
        this.region = match (region.clone().or(this.text("region_name")?), &regions[..]) {
            (None, [_, _, ..]) => {
                return Err(invalid(file, "it has several regions; set `region` in [openstack]"));
            }
            (named, _) => named.or_else(|| name_of(regions.first()?)),
        };
        if let Some(region) = regions.iter().find(|it| name_of(it) == this.region) {
            merge(&mut this.entry, region["values"].clone());
        }
        Ok(this)
    }

    /// A setting, under `auth` or beside it. OpenStack's clients take a hyphen for an underscore.
    pub fn value(&self, key: &str) -> Option<&Value> {
        let tables = [&self.entry["auth"], &self.entry].into_iter().filter_map(Value::as_object);
        let mut settings = tables.flatten().filter(|(_, value)| !value.is_null() && *value != "");
        settings.find(|(name, _)| name.replace('-', "_") == key).map(|(_, value)| value)
    }

    pub fn text(&self, key: &str) -> Result<Option<String>, Error> {
        match self.value(key) {
            None => Ok(None),
            Some(Value::String(text)) => Ok(Some(text.clone())),
            Some(Value::Number(number)) if number.is_u64() => Ok(Some(number.to_string())),
            Some(_) => Err(self.invalid(format!("`{key}` is not text; put it in quotes"))),
        }
    }

    pub fn required(&self, key: &str) -> Result<String, Error> {
        let missing = || self.invalid(format!("neither it nor `secure.yaml` gives `{key}`"));
        self.text(key)?.ok_or_else(missing)
    }

    /// The content of the file that a setting names.
    pub fn file(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        let Some(name) = self.text(key)? else { return Ok(None) };
        let path = self.file.parent().unwrap_or(Path::new("")).join(name);
        let unreadable = |cause| self.invalid(format!("`{key}`, {}: {cause}", path.display()));
        std::fs::read(&path).map(Some).map_err(unreadable)
    }

    /// The body of Keystone's request for a token.
    pub fn credentials(&self) -> Result<Value, Error> {
        const SECRET: &str = "application_credential_secret";
        let is_application = match self.text("auth_type")?.as_deref() {
            None => self.value(SECRET).is_some(),
            Some("password" | "v3password") => false,
            Some("v3applicationcredential") => true,
            Some(other) => {
                return Err(self.invalid(format!(
                    "`auth_type: {other}` is not served; use a password or an application credential"
                )));
            }
        };
        let user = || self.named("user_id", "username", "user");
        if is_application {
            let mut credential = match self.text("application_credential_name")? {
                Some(name) if self.value("application_credential_id").is_none() => {
                    json!({ "name": name, "user": user()? })
                }
                _ => json!({ "id": self.required("application_credential_id")? }),
            };
            credential["secret"] = self.required(SECRET)?.into();
            let methods = ["application_credential"];
            let identity = json!({ "methods": methods, "application_credential": credential });
            return Ok(json!({ "auth": { "identity": identity } }));
        }
        let mut user = user()?;
        user["password"] = self.required("password")?.into();
        let is_tenant = self.value("tenant_id").or(self.value("tenant_name")).is_some();
        let scope = match self.value("system_scope") {
            Some(_) => json!({ "system": { "all": true } }),
            None if is_tenant => {
                json!({ "project": self.named("tenant_id", "tenant_name", "project")? })
            }
            None => json!({ "project": self.named("project_id", "project_name", "project")? }),
        };
        let identity = json!({ "methods": ["password"], "password": { "user": user } });
        Ok(json!({ "auth": { "identity": identity, "scope": scope } }))
    }

    /// A user or a project: by its ID, or by its name in a domain.
    fn named(&self, id: &str, name: &str, kind: &str) -> Result<Value, Error> {
        if let Some(id) = self.text(id)? {
            return Ok(json!({ "id": id }));
        }
        let name = self.required(name)?;
        for prefix in [&format!("{kind}_domain"), "domain", "default_domain"] {
            for by in ["id", "name"] {
                if let Some(domain) = self.text(&format!("{prefix}_{by}"))? {
                    return Ok(json!({ "name": name, "domain": { by: domain } }));
                }
            }
        }
        let domain = self.text("default_domain")?.unwrap_or("default".into());
        Ok(json!({ "name": name, "domain": { "id": domain } }))
    }

    pub fn invalid(&self, cause: impl ToString) -> Error {
        invalid(&self.file, cause)
    }
}

fn invalid(file: &Path, cause: impl ToString) -> Error {
    Error::File { file: file.into(), cause: cause.to_string() }
}

fn read(file: &Path) -> Result<Value, Error> {
    let text = std::fs::read_to_string(file).map_err(|cause| invalid(file, cause))?;
    let parsed = yaml_serde::from_str::<yaml_serde::Value>(text.trim_start_matches('\u{feff}'));
    let merged = parsed.and_then(|mut it| it.apply_merge().map(|()| it));
    serde_json::to_value(merged.map_err(|cause| invalid(file, without_values(&cause)))?)
        .map_err(|cause| invalid(file, cause))
}

/// The parser's own message may quote a value, and that may be a password.
fn without_values(error: &yaml_serde::Error) -> String {
    let at = error.location().map(|it| format!(" at line {} column {}", it.line(), it.column()));
    format!(
        "bad YAML{}; check the indentation, and put passwords in quotes",
        at.unwrap_or_default()
    )
}

/// Null if there is no such file.
fn read_beside(file: &Path, stem: &str) -> Result<Value, Error> {
    let paths = ["yaml", "yml"].map(|it| file.with_file_name(stem).with_extension(it));
    paths.iter().find(|it| it.exists()).map_or(Ok(Value::Null), |it| read(it))
}

fn merge(base: &mut Value, over: Value) {
    match (base, over) {
        (Value::Object(base), Value::Object(over)) => {
            over.into_iter().for_each(|(key, it)| merge(base.entry(key).or_insert(Value::Null), it))
        }
        (_, Value::Null) => {}
        (base, over) => *base = over,
    }
}

#[cfg(test)]
mod tests;
