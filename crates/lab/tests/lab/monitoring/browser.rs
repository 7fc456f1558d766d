//! Headless Chromium, with an operator's certificate, driven over WebDriver. It ends with the sandbox.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use decant_lab::sandbox::DIRECTORY;
use decant_lab::testbed::Testbed;
use serde_json::{Value, json};

use super::{certs, operator, run};
use crate::support::eventually;

const DRIVER: &str = "http://127.0.0.1:9515";
const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --no-proxy-server \
    --disable-background-networking --disable-component-update --disable-sync \
    --window-size=1440,900 --no-sandbox"; // The lab runs as root, and Chromium's sandbox will not.

pub struct Browser {
    session: String,
}

impl Browser {
    /// Follows the steps in `docs/monitoring.md`, and opens the controller's page.
    pub fn open(testbed: &Testbed) -> Self {
        let home = Path::new(DIRECTORY).join("home");
        let import = "mkdir -p $HOME/.pki/nssdb && db=sql:$HOME/.pki/nssdb
            openssl pkcs12 -export -in cert.pem -inkey key.pem -out $HOME/operator.p12 -passout pass:
            certutil -d $db -N --empty-password
            certutil -d $db -A -n decant -t C,, -i ca.pem
            pk12util -d $db -i $HOME/operator.p12 -W ''";
        let certs = certs(testbed, &operator());
        run(Command::new("sh").args(["-ec", import]).current_dir(certs).env("HOME", &home));

        let mut driver = Command::new("chromedriver");
        driver.arg("--port=9515").env("HOME", &home).env("TMPDIR", &home);
        let mut driver = driver.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        std::thread::spawn(move || driver.wait());
        eventually("chromedriver", || std::net::TcpStream::connect("127.0.0.1:9515").is_ok());

        let naming =
            format!("--host-resolver-rules=MAP controller.decant {}", Testbed::CONTROLLER.ip());
        let flags: Vec<_> = FLAGS.split_whitespace().chain([&*naming]).collect();
        // In place of a person, who would be asked which certificate to show.
        let choice = json!({ "*,*": { "setting": { "filters": [{}] } } });
        let prefs =
            json!({ "profile.content_settings.exceptions.auto_select_certificate": choice });
        let wanted = json!({
            "goog:chromeOptions": { "args": flags, "prefs": prefs },
            "goog:loggingPrefs": { "browser": "WARNING" },
        });
        let session = post("session", json!({ "capabilities": { "alwaysMatch": wanted } }));
        let this = Self { session: format!("session/{}", session["sessionId"].as_str().unwrap()) };
        this.visit(&format!("https://controller.decant:{}/", Testbed::CONTROLLER.port()));
        this
    }

    pub fn visit(&self, url: &str) {
        self.post("url", json!({ "url": url }));
    }

    /// The value of a JavaScript expression, in which `$$(selector)` lists elements.
    pub fn evaluate(&self, expression: &str) -> Value {
        let script =
            format!("const $$ = (it) => [...document.querySelectorAll(it)]; return {expression}");
        self.post("execute/sync", json!({ "script": script, "args": [] }))
    }

    /// Presses the keys of `text` in an element.
    pub fn type_into(&self, selector: &str, text: &str) {
        let found = self.post("element", json!({ "using": "css selector", "value": selector }));
        let id = found.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.post(&format!("element/{id}/value"), json!({ "text": text }));
    }

    pub fn await_true(&self, expression: &str) {
        eventually(expression, || self.evaluate(expression) == true);
    }

    /// Waits until an element's visible text holds `words`.
    pub fn await_text(&self, selector: &str, words: &str) {
        self.await_true(&format!(
            "$$({selector:?}).some((it) => it.checkVisibility() && it.textContent.includes({words:?}))"
        ));
    }

    /// Errors and warnings since the last call, refusals of outside assets included.
    pub fn complaints(&self) -> Value {
        self.post("se/log", json!({ "type": "browser" }))
    }

    /// Saves `target/tmp/NAME.png`, for people to look at.
    pub fn screenshot(&self, name: &str) {
        let whole = json!({ "captureBeyondViewport": true });
        let shot = self
            .post("goog/cdp/execute", json!({ "cmd": "Page.captureScreenshot", "params": whole }));
        let png = BASE64_STANDARD.decode(shot["data"].as_str().unwrap()).unwrap();
        fs::write(format!("{}/{name}.png", env!("CARGO_TARGET_TMPDIR")), png).unwrap();
    }

    fn post(&self, path: &str, body: Value) -> Value {
        post(&format!("{}/{path}", self.session), body)
    }
}

fn post(path: &str, body: Value) -> Value {
    let file = format!("{DIRECTORY}/webdriver.json");
    fs::write(&file, body.to_string()).unwrap();
    let mut curl = Command::new("curl");
    curl.args("--silent --fail-with-body --noproxy * --max-time 120 --json".split(' '));
    let answer = run(curl.args([format!("@{file}"), format!("{DRIVER}/{path}")]));
    serde_json::from_str::<Value>(&answer).unwrap()["value"].take()
}
