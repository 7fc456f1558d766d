//! Tells a host whose agent is down or frozen from one that may have lost its power. A kernel that
//! accepts or refuses a connection is alive, and so are the pages that it holds for a postcopy.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(500);

/// Long enough for any RTT, and for one SYN to be sent again.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Calls `on_heard` about twice a second while the kernel at `address` answers.
pub async fn probe_machine(address: SocketAddr, on_heard: impl Fn()) {
    loop {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Ok(stream)) => {
                on_heard();
                _ = hold(&stream, &on_heard).await;
            }
            Ok(Err(error)) if is_no_silence(&error) => on_heard(),
            Ok(Err(_)) => {}
            Err(_) => continue,
        }
        sleep(INTERVAL).await;
    }
}

/// A refusal is an answer, and a shortage on this machine says nothing of the other. Any other error is
/// of the network, as from a route or a rule that discards the packets.
fn is_no_silence(error: &io::Error) -> bool {
    const SHORTAGES: [Errno; 6] = [
        Errno::MFILE,
        Errno::NFILE,
        Errno::NOMEM,
        Errno::NOBUFS,
        Errno::NOSPC,
        Errno::ADDRNOTAVAIL,
    ];
    Errno::from_io_error(error)
        .is_some_and(|it| it == Errno::CONNREFUSED || SHORTAGES.contains(&it))
}

/// Returns once the connection has ended. A frozen agent accepts nothing, so its kernel would soon drop
/// new connections. It goes on answering keepalives on an old one.
async fn hold(stream: &TcpStream, on_heard: impl Fn()) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, Duration::from_secs(1))?;
    sockopt::set_tcp_keepintvl(stream, Duration::from_secs(1))?;
    sockopt::set_tcp_keepcnt(stream, 2)?;
    while timeout(INTERVAL, stream.peek(&mut [0])).await.is_err() {
        on_heard();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    async fn is_heard_again_and_again(address: SocketAddr) -> bool {
        let (heard, mut hearings) = unbounded_channel();
        tokio::select! {
            () = probe_machine(address, || _ = heard.send(())) => false,
            () = async { for _ in 0..6 { hearings.recv().await; } } => true,
            () = sleep(Duration::from_secs(30)) => false,
        }
    }

    #[test]
    fn a_route_that_discards_packets_is_no_answer() {
        for errno in [Errno::INVAL, Errno::ACCESS, Errno::PERM, Errno::HOSTUNREACH] {
            assert!(!is_no_silence(&errno.into()), "{errno}");
        }
        assert!(is_no_silence(&Errno::MFILE.into()));
    }

    #[tokio::test]
    async fn a_machine_is_heard_whose_agent_is_down_or_accepts_nothing() {
        let [down, frozen] = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket
        });
        // Its queue has room for two connections, and drops the SYNs of any more.
        let frozen = frozen.listen(1).unwrap();
        let heard = tokio::join!(
            is_heard_again_and_again(down.local_addr().unwrap()),
            is_heard_again_and_again(frozen.local_addr().unwrap()),
        );
        assert_eq!(heard, (true, true));
    }
}
