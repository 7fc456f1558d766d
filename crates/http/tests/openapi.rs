//! The checked-in OpenAPI documents are what the code generates.

use std::{env, fs};

use decant_http::routes::{agent, controller};

#[test]
fn the_checked_in_documents_are_up_to_date() {
    for (name, document) in [("controller", controller::openapi()), ("agent", agent::openapi())] {
        let path = format!("{}/../../docs/openapi/{name}.json", env!("CARGO_MANIFEST_DIR"));
        let generated = format!("{document:#}\n");
        // Rewrites the documents; there is no gain to measure. Off because the test could then
        // never fail. `make openapi` sets it, after a change to the API. No journal entry discusses
        // it.
        if env::var_os("DECANT_RENEW").is_some() {
            fs::write(&path, &generated).unwrap();
        }
        assert!(fs::read_to_string(&path).unwrap() == generated, "{path} is old: `make openapi`");
    }
}
