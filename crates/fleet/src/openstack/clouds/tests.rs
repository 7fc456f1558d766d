use super::*;

fn load(files: &[(&str, &str)], cloud: Option<&str>, region: Option<&str>) -> Result<Cloud, Error> {
    let directory = tempfile::tempdir().unwrap();
    files
        .iter()
        .for_each(|(name, text)| std::fs::write(directory.path().join(name), text).unwrap());
    let clouds_file = directory.path().join("clouds.yaml");
    Cloud::load(&Config {
        cloud: cloud.map(Into::into),
        clouds_file,
        region: region.map(Into::into),
    })
}

const PASSWORD: &str = "\
# Downloaded from the dashboard.
common: &common
  region_name: east
clouds:
  site:
    <<: *common
    profile: vendor
    auth:
      username: \"admin\"
      user-domain-name: Staff
      project_name: ops
      project_id:
    identity_api_version: 3
  other: {}
";

#[test]
fn secrets_profiles_and_anchors_are_merged_however_the_file_was_saved() {
    for text in [PASSWORD.to_owned(), format!("\u{feff}{}", PASSWORD.replace('\n', "\r\n"))] {
        let files = [
            ("clouds.yaml", &*text),
            ("secure.yaml", "clouds: {site: {auth: {password: 123456}}}"),
            ("clouds-public.yml", "public-clouds: {vendor: {auth: {auth_url: url}}}"),
        ];
        let cloud = load(&files, Some("site"), None).unwrap();
        assert_eq!(cloud.required("auth_url").unwrap(), "url");
        assert_eq!(cloud.region.as_deref(), Some("east"));
        let auth = &cloud.credentials().unwrap()["auth"];
        let user = json!({ "name": "admin", "domain": { "name": "Staff" }, "password": "123456" });
        assert_eq!(auth["identity"]["password"]["user"], user);
        assert_eq!(
            auth["scope"]["project"],
            json!({ "name": "ops", "domain": { "id": "default" } })
        );
    }
}

#[test]
fn an_application_credential_is_sent_with_no_scope() {
    let text = "clouds: {site: {auth_type: v3applicationcredential, auth: \
                {application_credential_id: i, application_credential_secret: s, project_name: p}}}";
    let cloud = load(&[("clouds.yaml", text), ("secure.yaml", "")], None, None).unwrap();
    let identity = json!({
        "methods": ["application_credential"], "application_credential": { "id": "i", "secret": "s" },
    });
    assert_eq!(cloud.credentials().unwrap(), json!({ "auth": { "identity": identity } }));
}

#[test]
fn a_region_has_its_own_values() {
    let text = "clouds: {site: {interface: public, regions: [east, {name: west, values: {interface: internal}}]}}";
    for (region, interface) in [("east", "public"), ("west", "internal")] {
        let cloud = load(&[("clouds.yaml", text)], None, Some(region)).unwrap();
        assert_eq!(cloud.required("interface").unwrap(), interface);
    }
}

#[test]
fn a_mistake_is_named_and_no_secret_is() {
    for (text, words) in [
        ("", "it has no `clouds`"),
        (PASSWORD, "one of [\"other\", \"site\"]"),
        ("clouds: {site: {regions: [east, west]}}", "set `region`"),
        (
            "clouds: {site: {auth_type: v3oidcpassword}}",
            "`auth_type: v3oidcpassword` is not served",
        ),
        ("clouds: {site: {auth: {username: u}}}", "gives `password`"),
        ("clouds: {site: {auth: {username: u, password: 7.770}}}", "put it in quotes"),
        ("clouds:\n  site:\n    password: @7.77", "line 3"),
    ] {
        let outcome = load(&[("clouds.yaml", text)], None, None).and_then(|it| it.credentials());
        let error = outcome.unwrap_err().to_string();
        assert!(
            error.contains(words) && error.contains("clouds.yaml") && !error.contains("7.77"),
            "{error}"
        );
    }
}

#[test]
fn an_error_names_the_line_of_a_password_and_not_the_password() {
    let text = "clouds:\n  site:\n    auth:\n      password: 12345678901234567890123456\n";
    let error = load(&[("clouds.yaml", text)], None, None).err().unwrap().to_string();
    assert!(error.contains("line 4") && !error.contains("1234567890"), "{error}");
}
