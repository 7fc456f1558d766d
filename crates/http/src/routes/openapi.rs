//! Builds an OpenAPI document. The schemas are derived from the API's types.

use decant_api::lists::CURSOR_HEADER;
use decant_api::{MigrationId, Problem};
use serde_json::{Value, json};
use utoipa::openapi::path::ParameterIn;
use utoipa::{IntoParams, ToSchema};

use super::{METRICS, Route};

const JSON: &str = "application/json";

pub struct Document(Value);

/// A route's description, which is added to its document when the answer's type is given.
#[must_use]
pub struct Operation<'a> {
    document: &'a mut Document,
    route: Route,
    operation: Value,
}

impl Document {
    pub fn new(title: &str, description: &str) -> Self {
        let version = env!("CARGO_PKG_VERSION");
        let mut this = Self(json!({
            "openapi": "3.1.0",
            "info": { "title": title, "description": description, "version": version },
            "security": [{ "certificate": [] }],
            "components": { "securitySchemes": { "certificate": { "type": "mutualTLS" } } },
        }));
        this.0["components"]["responses"]["Problem"] = json!({
            "description": "Why not, and what to do.",
            "content": content(JSON, this.refer::<Problem>()),
        });
        this
    }

    /// Adds the routes that both servers have.
    pub fn finish(mut self, own: Route) -> Value {
        let metrics = content("text/plain", json!({ "type": "string" }));
        self.operation(METRICS, "Scrape metrics")
            .answers("Prometheus's format. A monitor's certificate may ask for this.", metrics);
        let document = content(JSON, json!({ "type": "object" }));
        self.operation(own, "Show this document").answers("The document.", document);
        self.0
    }

    pub fn operation(&mut self, route: Route, summary: &str) -> Operation<'_> {
        let names =
            route.path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}'));
        let parameters = names.map(|name| {
            let schema = match name {
                "id" => self.refer::<MigrationId>(),
                "from" => json!({ "type": "integer", "minimum": 0 }),
                _ => json!({ "type": "string" }),
            };
            json!({ "name": name, "in": "path", "required": true, "schema": schema })
        });
        let operation = json!({
            "summary": summary,
            "parameters": parameters.collect::<Value>(),
            "responses": { "default": { "$ref": "#/components/responses/Problem" } },
        });
        Operation { document: self, route, operation }
    }

    /// Adds the schemas of `T` and its parts, and gives a reference to it.
    fn refer<T: ToSchema>(&mut self) -> Value {
        let mut schemas = vec![(T::name().into(), T::schema())];
        T::schemas(&mut schemas);
        for (name, schema) in schemas {
            self.0["components"]["schemas"][name] = json!(schema);
        }
        json!({ "$ref": format!("#/components/schemas/{}", T::name()) })
    }
}

impl Operation<'_> {
    pub fn takes<T: ToSchema>(mut self) -> Self {
        let content = content(JSON, self.document.refer::<T>());
        self.operation["requestBody"] = json!({ "required": true, "content": content });
        self
    }

    pub fn may_take<T: ToSchema>(self) -> Self {
        let mut this = self.takes::<T>();
        this.operation["requestBody"]["required"] = false.into();
        this
    }

    pub fn asks<T: IntoParams>(mut self) -> Self {
        let parameters = self.operation["parameters"].as_array_mut().expect("it is a list");
        parameters.extend(T::into_params(|| Some(ParameterIn::Query)).iter().map(|it| json!(it)));
        self
    }

    pub fn pages<T: ToSchema>(mut self) {
        self.operation["responses"]["200"]["headers"][CURSOR_HEADER] = json!({
            "description": "The `cursor` for the next page of the same snapshot, unless this is the last.",
            "schema": { "type": "string" },
        });
        self.lists::<T>();
    }

    pub fn gives<T: ToSchema>(self) {
        let schema = self.document.refer::<T>();
        self.answers("Done.", content(JSON, schema));
    }

    pub fn lists<T: ToSchema>(self) {
        let schema = json!({ "type": "array", "items": self.document.refer::<T>() });
        self.answers("Done.", content(JSON, schema));
    }

    pub fn streams<T: ToSchema>(self) {
        let lines = content("application/x-ndjson", self.document.refer::<T>());
        self.answers("One of these a line: at once, and whenever there is news.", lines);
    }

    pub fn gives_csv(self) {
        self.answers("A table with a head.", content("text/csv", json!({ "type": "string" })));
    }

    pub fn gives_nothing(self) {
        self.answers("Done. There is no body.", json!({}));
    }

    fn answers(mut self, description: &str, content: Value) {
        let response = &mut self.operation["responses"]["200"];
        (response["description"], response["content"]) = (description.into(), content);
        let Route { method, path, .. } = self.route;
        self.document.0["paths"][path][method.as_str().to_lowercase()] = self.operation;
    }
}

fn content(media_type: &str, schema: Value) -> Value {
    json!({ media_type: { "schema": schema } })
}
