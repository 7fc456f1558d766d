//! Brings up the controller: the smallest OpenStack that migrates live.

use anyhow::Result;

use super::node::{Node, python_program};
use crate::libvirt::side_by_side;

/// Each service's type, and its URL's port and path.
const ENDPOINTS: [(&str, &str); 4] =
    [("image", "9292"), ("placement", "8778"), ("network", "9696"), ("compute", "8774/v2.1")];

const DATABASES: &str = "keystone glance placement neutron nova nova_api nova_cell0";

pub const NEUTRON_CONFIG: &str = "--config-file /etc/neutron/neutron.conf";

/// Starts the database, the message queue and every API, and returns once Keystone and Placement answer.
pub fn start(node: Node<'_>) -> Result<()> {
    node.append("nova/nova.conf", include_str!("etc/nova-databases.conf"))?;
    node.sh("cp /usr/share/nova-common/api-paste.ini /etc/nova
             cp /usr/share/neutron-common/api-paste.ini /etc/neutron
             install -d -o mysql /run/mysqld
             install -d -o rabbitmq /var/log/rabbitmq")?;
    node.start("mariadb", "mariadbd --user=mysql --skip-grant-tables --bind-address=0.0.0.0")?;
    // Two schedulers, which do not spin.
    let erlang = "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS='+S 2:2 +sbwt none'";
    node.start("rabbitmq", &format!("env {erlang} rabbitmq-server"))?;
    node.until("mariadb -e 'select 1'")?;
    node.sh(&format!(
        "for name in {DATABASES}; do mariadb -e \"create database $name character set utf8\"; done"
    ))?;
    let steps: [fn(Node<'_>) -> Result<()>; 5] = [keystone, glance, placement, neutron, nova];
    side_by_side(steps, |step| step(node))?;
    await_port(node, 8778)
}

fn keystone(node: Node<'_>) -> Result<()> {
    node.sh("keystone-manage db_sync &
             keystone-manage fernet_setup --keystone-user root --keystone-group root
             wait $!
             url=http://controller:5000/v3
             keystone-manage bootstrap --bootstrap-password lab --bootstrap-region-id lab \
                 --bootstrap-public-url $url --bootstrap-internal-url $url")?;
    serve_wsgi(node, "keystone", 5000)?;
    node.until("openstack role add --user admin --project admin service")?;
    side_by_side(ENDPOINTS, |(kind, place)| {
        node.sh(&format!(
            "openstack service create --name {kind} {kind}
             openstack endpoint create --region lab {kind} public http://{}:{place}",
            super::node::CONTROLLER_ADDRESS
        ))
    })?;
    // These two exit if Placement is not in the catalogue.
    await_port(node, 8778)?;
    node.until("test -e /run/nova-is-synced")?;
    start_nova(node, "conductor")?;
    start_nova(node, "scheduler")
}

fn glance(node: Node<'_>) -> Result<()> {
    node.sh("glance-manage db_sync")?;
    node.start("glance", &python_program("glance-api", "glance.cmd.api"))?;
    await_port(node, 9292)
}

fn placement(node: Node<'_>) -> Result<()> {
    node.sh("placement-manage db sync")?;
    serve_wsgi(node, "placement", 8778)
}

fn neutron(node: Node<'_>) -> Result<()> {
    node.sh(&format!("neutron-db-manage {NEUTRON_CONFIG} upgrade heads"))?;
    await_port(node, 5672)?;
    node.start("neutron", &format!("neutron-server {NEUTRON_CONFIG}"))?;
    await_port(node, 9696)
}

fn nova(node: Node<'_>) -> Result<()> {
    node.sh("nova-manage api_db sync
             nova-manage cell_v2 map_cell0
             nova-manage cell_v2 create_cell --name one
             nova-manage db sync
             touch /run/nova-is-synced")?;
    await_port(node, 5672)?;
    start_nova(node, "api_os_compute")?;
    await_port(node, 8774)
}

fn start_nova(node: Node<'_>, part: &str) -> Result<()> {
    let name = format!("nova-{part}");
    node.start(&name, &python_program(&name, &format!("nova.cmd.{part}")))
}

/// uWSGI closes each connection, and clients must be told so.
fn serve_wsgi(node: Node<'_>, name: &str, port: u16) -> Result<()> {
    let uwsgi =
        "uwsgi --plugin python3 --threads 4 --buffer-size 32768 --add-header 'Connection: close'";
    node.start(name, &format!("{uwsgi} --http-socket :{port} --module {name}.wsgi.api"))
}

fn await_port(node: Node<'_>, port: u16) -> Result<()> {
    node.until(&format!("ss -Hltn sport = {port} | grep -q . || {{ sleep 0.5; false; }}"))
}
