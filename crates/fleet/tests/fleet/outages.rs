//! etcd losing members, history and data.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::process::Signal;
use tailcut_fleet::Member;
use tailcut_fleet::Status;
use tailcut_fleet::session::{self, Session};
use tailcut_fleet::store::Section::Models;
use tailcut_fleet::store::{Address, Entries, LocalEtcd};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;

use crate::harness::{Harness, demo, until};
use crate::store::Mirror;

async fn write(fleet: &Harness, key: &str) {
    until("a write", async || fleet.store.swap(Models, key, None, "yes").await.is_ok()).await;
}

/// The package has 3.5.1, which a cancelled transaction of reads makes panic.
#[tokio::test]
async fn reads_that_are_cancelled_end_no_member() {
    let fleet = Harness::etcd_from(|dir| LocalEtcd::running(None, dir)).await;
    for filler in 0..100 {
        write(&fleet, &format!("filler-{filler}")).await;
    }
    let member = fleet.etcd.as_ref().unwrap().local.endpoint(0);
    let store = Address::etcd(vec![member]).open().unwrap();
    for _ in 0..20 {
        until("the member answers", async || store.snapshot().await.is_ok()).await;
        let reads = (0..50).map(|_| store.snapshot());
        drop(futures::future::select_all(reads).await);
    }
    let is_whole = async || store.snapshot().await.is_ok_and(|it| it.models.len() == 100);
    until("the member answers", is_whole).await;
}

#[tokio::test]
async fn a_call_leaves_a_silent_member_when_it_is_told_to() {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent = [bind().await, bind().await];
    let members = silent.iter().map(|it| it.local_addr().unwrap().to_string());
    let store = Address::etcd(members.collect()).open().unwrap();
    let mut call = store.list(Models);
    for _ in &silent {
        assert!(futures::poll!(&mut call).is_pending());
        store.move_on();
    }
    assert!(futures::poll!(&mut call).is_ready(), "it has tried both");
}

#[tokio::test]
async fn a_watch_outlives_each_member() {
    let mut fleet = Harness::etcd().await;
    let mut mirror = Mirror(fleet.address.open().unwrap().watch(Models, ""), Entries::new());
    for member in 0..LocalEtcd::MEMBERS {
        let key = format!("without-{member}");
        fleet.etcd.as_mut().unwrap().kill(member);
        write(&fleet, &key).await;
        mirror.shows(&key, Some("yes")).await;
        fleet.etcd.as_mut().unwrap().restart(member);
    }
}

#[tokio::test]
async fn a_watch_catches_up_when_what_it_missed_was_compacted() {
    let mut fleet = Harness::etcd().await;
    let local = &fleet.etcd.as_ref().unwrap().local;
    let (watched, other) = (local.endpoint(0), local.endpoint(1));
    let watcher = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let watch =
        watcher.spawn(async { Address::etcd(vec![watched]).open().unwrap().watch(Models, "") });
    let mut mirror = Mirror(watch.await.unwrap(), Entries::new());
    write(&fleet, "before").await;
    mirror.shows("before", Some("yes")).await;

    // The watch's thread is held still, so that it cannot follow the member as it catches up.
    let (hold, released) = std::sync::mpsc::channel::<()>();
    watcher.spawn(async move { released.recv() });
    for filler in 0..300 {
        write(&fleet, &format!("filler-{filler}")).await;
    }
    fleet.etcd.as_mut().unwrap().kill(0);
    write(&fleet, "missed").await;
    write(&fleet, "last").await;
    let mut client = etcd_client::Client::connect([other], None).await.unwrap();
    let deleted = client.delete("/tailcut/models/before", None).await.unwrap();
    client.compact(deleted.header().unwrap().revision(), None).await.unwrap();
    fleet.etcd.as_mut().unwrap().restart(0);
    let returned = Address::etcd(vec![fleet.etcd.as_ref().unwrap().local.endpoint(0)]);
    let returned = returned.open().unwrap();
    until("the member is back", async || returned.list(Models).await.is_ok()).await;

    drop(hold);
    mirror.shows("missed", Some("yes")).await;
    mirror.shows("before", None).await;
    write(&fleet, "after").await;
    mirror.shows("after", Some("yes")).await;
    watcher.shutdown_background();
}

#[tokio::test]
async fn nodes_leave_a_frozen_member_for_another() {
    let fleet = Harness::etcd().await;
    fleet.deploy(&demo("1")).await.unwrap();
    fleet.deploy(&demo("2")).await.unwrap();
    let mut nodes = vec![fleet.frontend("f").await];
    for index in 0..8 {
        nodes.push(fleet.server(&format!("s{index}")).await);
    }
    fleet.etcd.as_ref().unwrap().signal(0, Signal::STOP);
    write(&fleet, "quorum").await;
    fleet.start("2").await;
    for node in &nodes {
        node.serves("fashion:1+2@0.1").await;
    }
}

#[tokio::test]
async fn what_was_confirmed_survives_killing_all_of_etcd() {
    let mut fleet = Harness::etcd().await;
    fleet.deploy(&demo("1")).await.unwrap();
    let (server, frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    fleet.deploy(&demo("2")).await.unwrap();
    fleet.start("2").await;
    (0..3).for_each(|member| fleet.etcd.as_mut().unwrap().kill(member));
    (0..3).for_each(|member| fleet.etcd.as_mut().unwrap().restart(member));
    fleet.wait_for_store().await;
    fleet.order(|model| model.promote()).await;
    assert_eq!(fleet.rollout_ends().await.current, "2");
    server.serves("fashion:2").await;
    frontend.serves("fashion:2").await;
}

#[tokio::test]
async fn nodes_serve_on_and_register_again_when_etcd_loses_everything() {
    let mut fleet = Harness::etcd().await;
    fleet.deploy(&demo("1")).await.unwrap();
    let (server, frontend) = (fleet.server("s").await, fleet.frontend("f").await);
    let etcd = fleet.etcd.as_mut().unwrap();
    for member in 0..LocalEtcd::MEMBERS {
        etcd.kill(member);
        std::fs::remove_dir_all(etcd.local.data_dir(member)).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    (0..LocalEtcd::MEMBERS).for_each(|member| etcd.restart(member));

    until("both register again", async || {
        assert!(frontend.routes_to("s"));
        assert_eq!([server.serving(), frontend.serving()], ["fashion:1"; 2]);
        Status::read(&*fleet.store).await.is_ok_and(|status| status.nodes.len() == 2)
    })
    .await;
    let _newcomer = fleet.server("newcomer").await;
    until("the watch works again", async || frontend.routes_to("newcomer")).await;
}

#[tokio::test]
async fn nodes_write_their_keys_again_when_those_are_deleted_under_their_leases() {
    let fleet = Harness::etcd().await;
    let _server = fleet.server("s").await;
    // Until it has renewed its lease.
    tokio::time::sleep(Duration::from_secs(7)).await;
    let member = fleet.etcd.as_ref().unwrap().local.endpoint(0);
    let mut client = etcd_client::Client::connect([member], None).await.unwrap();
    let everything = etcd_client::DeleteOptions::new().with_prefix();
    client.delete("/tailcut/", Some(everything)).await.unwrap();
    let frontend = fleet.frontend("f").await;
    until("the server is back", async || frontend.routes_to("s")).await;
}

/// Stands before a member. Once it `hangs`, only HTTP/2's own frames come back, such as pings.
async fn relay(listener: TcpListener, member: String, hangs: Arc<AtomicBool>) {
    while let Ok((near, _)) = listener.accept().await {
        let (mut requests, mut to_node) = near.into_split();
        let (mut replies, mut to_member) = TcpStream::connect(&member).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_member).await });
        let hangs = hangs.clone();
        tokio::spawn(async move {
            let mut head = [0; 9];
            while replies.read_exact(&mut head).await.is_ok() {
                let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
                replies.read_exact(&mut body).await?;
                if head[5..] == [0; 4] || !hangs.load(SeqCst) {
                    to_node.write_all(&[&head[..], &body].concat()).await?;
                }
            }
            std::io::Result::Ok(())
        });
    }
}

#[tokio::test]
async fn a_watch_leaves_a_member_that_answers_pings_and_has_no_news() {
    let fleet = Harness::etcd().await;
    let local = &fleet.etcd.as_ref().unwrap().local;
    let (listener, hangs) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
    let address =
        Address::etcd(vec![listener.local_addr().unwrap().to_string(), local.endpoint(1)]);
    tokio::spawn(relay(listener, local.endpoint(0), Arc::clone(&hangs)));
    // Each begins at either member.
    let mut mirrors = [(); 12].map(|()| {
        let session = Session::new(address.open().unwrap(), Member::server("s", "s:1", "s"));
        let (tell, told) = tokio::sync::watch::channel(Entries::new());
        tokio::spawn(async move {
            let mut mirror = session::Replica::open(session).await;
            loop {
                mirror.read().await;
                tell.send_replace(mirror.snapshot.models.clone());
                mirror.wait().await;
            }
        });
        Mirror(told, Entries::new())
    });
    for key in ["before", "after"] {
        write(&fleet, key).await;
        for mirror in &mut mirrors {
            mirror.shows(key, Some("yes")).await;
        }
        hangs.store(true, SeqCst);
    }
}
