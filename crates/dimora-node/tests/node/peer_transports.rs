//! The choice between QUIC and TCP on each link.

use dimora_node::PeerTransport;
use dimora_types::LinkState::{self, Quic, Tcp, UdpBlocked};
use dimora_types::NodeId;
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::fixture::{Cluster, wait_until};
use crate::settlement::settle_transfer;

async fn wait_for_states(cluster: &Cluster, index: u8, expected_states: [LinkState; 3]) {
    wait_until(
        &format!("node {index} has the links {expected_states:?}"),
        async || {
            let status = cluster.get_node(index).get_status();
            status
                .links
                .iter()
                .map(|link| link.state)
                .eq(expected_states)
        },
    )
    .await;
}

#[tokio::test]
async fn link_uses_quic_only_if_both_nodes_allow_it() {
    let mut cluster = Cluster::start_with(|index, config, _| {
        if index == 3 {
            config.peer_transport = PeerTransport::Tcp;
        }
    })
    .await;
    wait_for_states(&cluster, 0, [Quic, Quic, Tcp]).await;
    wait_for_states(&cluster, 3, [Tcp, Tcp, Tcp]).await;
    // The remaining quorum needs both transports.
    cluster.stop_node(2);
    settle_transfer(&cluster.create_client(1), 1).await;
}

/// Node 3 is reached through a relay that passes TCP at all times, and UDP only for a while.
#[tokio::test]
async fn blocked_udp_is_named_and_the_link_falls_back_to_tcp() {
    let (tcp, udp) = loop {
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
            break (tcp, udp);
        }
    };
    let mut cluster = Cluster::create();
    cluster.start_node(3);
    let target = cluster.get_node(3).listen_address();
    cluster.set_address(NodeId(3), tcp.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (mut client, _) = tcp.accept().await.unwrap();
            let mut server = TcpStream::connect(target).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    cluster.start_node(0);
    wait_for_states(
        &cluster,
        0,
        [LinkState::Unreachable, LinkState::Unreachable, UdpBlocked],
    )
    .await;

    let forward_datagrams = async {
        let (mut buffer, mut dialer) = ([0; 1500], target);
        while let Ok((length, source)) = udp.recv_from(&mut buffer).await {
            let destination = if source == target { dialer } else { target };
            dialer = if source == target { dialer } else { source };
            udp.send_to(&buffer[..length], destination).await.unwrap();
        }
    };
    tokio::select! {
        () = forward_datagrams => panic!("the relay has failed"),
        () = wait_for_states(&cluster, 0, [LinkState::Unreachable, LinkState::Unreachable, Quic]) => {}
    }

    (1..3).for_each(|index| cluster.start_node(index));
    wait_for_states(&cluster, 0, [Quic, Quic, UdpBlocked]).await;
    cluster.wait_until_ready().await;
    cluster.stop_node(2);
    settle_transfer(&cluster.create_client(1), 1).await;
}
