//! The client's decisions, against frontends that are played by hand.

use std::time::Duration;

use tailcut_core::client::{
    Action, CallId, Client, Config, Event, FromClient, FromFrontend, Payload,
};
use tailcut_core::frontend::{LinkId, Refusal};
use tailcut_core::{Point, Time};

const DEADLINE: Duration = Duration::from_millis(60);

struct Words;

impl Payload for Words {
    type Caller = u64;
    type Request = ();
    type Receipt = &'static str;
    type Response = &'static str;
}

struct Sent {
    link: LinkId,
    id: CallId,
    receipt: Option<&'static str>,
}

/// A client whose frontends answer pings at once, unless they are frozen.
struct Scene {
    client: Client<Words>,
    now: Time,
    frozen: Vec<LinkId>,
    /// If set, the others are in other zones.
    nearby: Option<LinkId>,
    links: Vec<(LinkId, String)>,
    sent: Vec<Sent>,
    cancelled: Vec<LinkId>,
    outcomes: Vec<Result<&'static str, Refusal>>,
    calls: u64,
}

impl Scene {
    fn new(frontends: usize) -> Self {
        let config = Config { patience: Some(Config::DEFAULT_PATIENCE), seed: 1 };
        let mut scene = Self {
            client: Client::new(config),
            now: Time::ZERO,
            frozen: Vec::new(),
            nearby: None,
            links: Vec::new(),
            sent: Vec::new(),
            cancelled: Vec::new(),
            outcomes: Vec::new(),
            calls: 0,
        };
        scene.list(0..frontends);
        scene
    }

    /// Also returns the one frontend of three that is in the client's zone.
    fn with_zones() -> (Self, LinkId) {
        let mut scene = Self::new(3);
        let nearby = *scene.nearby.insert(scene.links[0].0);
        for (link, _) in scene.links.clone() {
            scene.alive(link, true);
        }
        (scene, nearby)
    }

    fn list(&mut self, numbers: std::ops::Range<usize>) {
        self.handle(Event::Frontends(numbers.map(|number| format!("f{number}").into()).collect()));
    }

    fn handle(&mut self, event: Event<Words>) {
        self.client.handle(event, self.now);
        while let Some(action) = self.client.poll_action() {
            match action {
                Action::Connect { link, address } => self.links.push((link, address.to_string())),
                Action::Disconnect(gone) => self.links.retain(|(link, _)| *link != gone),
                Action::Respond { outcome, .. } => {
                    self.outcomes.push(outcome.map(|reply| reply.response));
                }
                Action::Send { link, message } => match message {
                    FromClient::Call { id, receipt, .. } => {
                        self.sent.push(Sent { link, id, receipt });
                    }
                    FromClient::Cancel(_) => self.cancelled.push(link),
                    FromClient::Ping { .. } if self.frozen.contains(&link) => {}
                    FromClient::Ping { .. } => self.alive(link, true),
                },
            }
        }
    }

    fn alive(&mut self, link: LinkId, ready: bool) {
        let message = FromFrontend::Alive {
            is_remote: self.nearby.is_some_and(|it| it != link),
            ready,
            usual_timeout: Some(DEADLINE),
            point: Point(link.0 << 56),
        };
        self.handle(Event::Message { link, message });
    }

    /// Returns where it went.
    fn call(&mut self, timeout: Option<Duration>) -> LinkId {
        self.calls += 1;
        let (id, caller, arrived) = (CallId(self.calls), self.calls, self.now);
        self.handle(Event::Call { id, caller, request: (), arrived, timeout });
        self.sent.last().unwrap().link
    }

    fn acknowledge(&mut self, receipt: &'static str) {
        self.acknowledge_with(receipt, Duration::ZERO, Point(0));
    }

    fn acknowledge_with(&mut self, receipt: &'static str, held: Duration, server: Point) {
        let &Sent { link, id, .. } = self.sent.last().unwrap();
        let message = FromFrontend::Receipt { id, receipt, timeout: DEADLINE, held, server };
        self.handle(Event::Message { link, message });
    }

    fn respond(&mut self, to: usize, response: &'static str, refusal: Option<Refusal>) {
        let Sent { link, id, .. } = self.sent[to];
        let message = FromFrontend::Response { id, response, refusal };
        self.handle(Event::Message { link, message });
    }

    fn wait_ms(&mut self, ms: u64) {
        let until = self.now + Duration::from_millis(ms);
        while let Some(tick) = self.client.next_tick().filter(|&tick| tick <= until) {
            self.now = self.now.max(tick);
            self.handle(Event::Tick);
        }
        self.now = until;
    }
}

#[test]
fn a_healthy_call_costs_no_ping() {
    let mut scene = Scene::new(3);
    scene.call(None);
    scene.acknowledge("receipt");
    scene.wait_ms(35);
    scene.respond(0, "answer", None);
    assert_eq!(scene.outcomes, [Ok("answer")]);
    assert_eq!((scene.client.status(scene.now).stats.pings, scene.client.next_tick()), (0, None));
}

#[test]
fn a_call_without_a_receipt_moves_while_there_is_time_to_run_it() {
    let mut scene = Scene::new(3);
    let first = scene.call(None);
    scene.frozen.push(first);
    scene.wait_ms(7);
    assert!(matches!(scene.sent[..], [_, Sent { link, receipt: None, .. }] if link != first));
    assert!((0..20).all(|_| scene.call(None) != first));
}

#[test]
fn a_slow_frontend_that_answers_pings_keeps_its_call() {
    let mut scene = Scene::new(3);
    scene.call(Some(Duration::from_millis(510)));
    // As for a large photo, which has no receipt until it is decoded.
    scene.wait_ms(500);
    scene.respond(0, "answer", None);
    assert_eq!((scene.sent.len(), &scene.outcomes[..]), (1, &[Ok("answer")][..]));
}

#[test]
fn a_frontend_that_answers_pings_and_sends_no_receipt_cannot_make_a_call_late() {
    for timeout in [None, Some(DEADLINE)] {
        let mut scene = Scene::new(3);
        scene.call(timeout);
        scene.wait_ms(59);
        assert_eq!(scene.outcomes, [Err(Refusal::Deadline)]);
    }
}

#[test]
fn the_latest_receipt_moves_with_the_call_and_only_the_first_answer_counts() {
    let mut scene = Scene::new(3);
    let first = scene.call(None);
    scene.acknowledge("one server");
    scene.acknowledge("two servers");
    scene.frozen.push(first);
    scene.wait_ms(46);
    assert_eq!(scene.sent[1].receipt, Some("two servers"));
    scene.respond(1, "collected", None);
    scene.respond(0, "from the frontend that woke", None);
    assert_eq!((&scene.outcomes[..], &scene.cancelled[..]), (&[Ok("collected")][..], &[first][..]));
}

#[test]
fn there_is_time_for_a_third_frontend_if_the_collector_is_frozen_too() {
    let mut scene = Scene::new(3);
    let first = scene.call(None);
    scene.acknowledge("receipt");
    scene.frozen.push(first);
    scene.wait_ms(45);
    scene.frozen.push(scene.sent[1].link);
    scene.wait_ms(7);
    assert_eq!(scene.sent[2].receipt, Some("receipt"));
}

#[test]
fn a_lost_connection_moves_its_calls_at_once_and_is_opened_again() {
    let mut scene = Scene::new(2);
    let first = scene.call(None);
    scene.acknowledge("receipt");
    scene.handle(Event::LinkDown(first));
    assert_eq!(scene.sent[1].receipt, Some("receipt"));
    scene.wait_ms(200);
    assert_eq!(scene.links.len(), 3);
}

#[test]
fn our_own_pause_is_not_taken_for_a_frontends_silence() {
    let mut scene = Scene::new(2);
    let link = scene.call(Some(DEADLINE));
    scene.frozen.push(link);
    scene.wait_ms(3);
    scene.now = scene.now + Duration::from_millis(20);
    scene.handle(Event::Tick);
    scene.alive(link, true);
    assert_eq!(scene.sent.len(), 1);
}

#[test]
fn a_short_stall_of_our_own_path_moves_no_call() {
    let mut scene = Scene::new(8);
    scene.frozen = scene.links.iter().map(|(link, _)| *link).collect();
    for _ in 0..15 {
        scene.call(None);
        scene.wait_ms(1);
    }
    assert_eq!(scene.sent.len(), 15);
}

#[test]
fn a_patient_call_does_not_move_for_a_silence_that_moves_a_hasty_one() {
    let mut scene = Scene::new(1);
    let link = scene.call(Some(Duration::from_secs(10)));
    scene.call(None);
    scene.frozen.push(link);
    scene.list(0..2);
    scene.wait_ms(100);
    assert_eq!(Vec::from_iter(scene.sent.iter().map(|it| it.id.0)), [1, 2, 2]);
    scene.wait_ms(200);
    assert_eq!(scene.sent.len(), 4);
}

#[test]
fn the_deadline_holds_when_every_frontend_is_frozen() {
    for timeout in [None, Some(DEADLINE)] {
        let mut scene = Scene::new(8);
        scene.frozen = scene.links.iter().map(|(link, _)| *link).collect();
        scene.call(timeout);
        scene.wait_ms(59);
        assert_eq!((scene.sent.len(), &scene.outcomes[..]), (4, &[Err(Refusal::Deadline)][..]));
    }
}

#[test]
fn a_rare_refusal_is_asked_once_more_and_lasting_overload_is_not() {
    let mut scene = Scene::new(4);
    let mut tries = Vec::new();
    for _ in 0..2000 {
        let (before, outcomes) = (scene.sent.len(), scene.outcomes.len());
        scene.call(None);
        while scene.outcomes.len() == outcomes {
            scene.respond(scene.sent.len() - 1, "full", Some(Refusal::Overloaded));
        }
        tries.push(scene.sent.len() - before);
    }
    assert_eq!((tries[0], tries[100..].iter().max()), (2, Some(&1)));
    assert!(scene.outcomes.iter().all(|outcome| *outcome == Ok("full")));
}

#[test]
fn a_call_that_is_asked_once_more_keeps_its_receipt_and_so_its_version() {
    let mut scene = Scene::new(3);
    scene.call(None);
    scene.acknowledge("the canary");
    scene.respond(0, "full", Some(Refusal::Overloaded));
    assert_eq!(scene.sent[1].receipt, Some("the canary"));
}

/// A busy frontend says `overloaded` of a query that it gives up on early, even one that hangs servers.
#[test]
fn a_call_that_servers_have_had_for_most_of_its_time_is_taken_to_no_more_of_them() {
    for (has_receipt, waited_ms, refusal, tries) in [
        (true, 35, Refusal::Overloaded, 1),
        (true, 25, Refusal::Overloaded, 2),
        (false, 35, Refusal::Overloaded, 2),
        (true, 1, Refusal::Unavailable, 1),
        (false, 35, Refusal::Unavailable, 2),
    ] {
        let mut scene = Scene::new(3);
        scene.call(None);
        if has_receipt {
            scene.acknowledge("receipt");
        }
        scene.wait_ms(waited_ms);
        scene.respond(0, "refusal", Some(refusal));
        assert_eq!((scene.sent.len(), scene.outcomes.len()), (tries, 2 - tries));
    }
}

#[test]
fn frontends_that_keep_falling_silent_get_a_tenth_more_calls_at_most() {
    let mut scene = Scene::new(16);
    for _ in 0..20_000 {
        let link = scene.call(None);
        scene.frozen = vec![link];
        scene.wait_ms(20);
        scene.respond(scene.sent.len() - 1, "answer", None);
        scene.alive(link, true);
    }
    assert!((21_000..=22_040).contains(&scene.sent.len()), "{}", scene.sent.len());
}

#[test]
fn a_client_follows_the_list_of_frontends_and_spreads_calls_over_the_ready_ones() {
    let mut scene = Scene::new(2);
    scene.list(1..4);
    let names: Vec<_> = scene.links.iter().map(|(_, name)| name.as_str()).collect();
    assert!(names.len() == 3 && !names.contains(&"f0"));
    let (draining, _) = scene.links[0];
    scene.alive(draining, false);
    let links: Vec<_> = (0..100).map(|_| scene.call(None)).collect();
    let count = |wanted| links.iter().filter(|&&link| link == wanted).count();
    assert_eq!(count(draining), 0);
    assert!((45..=55).contains(&count(scene.links[1].0)));
}

#[test]
fn a_frontend_whose_photos_wait_gets_fewer_calls_for_a_while() {
    let mut scene = Scene::new(2);
    let (link, message) = (scene.links[0].0, FromFrontend::Decoding { waiting: 1000 });
    scene.handle(Event::Message { link, message });
    let share = |scene: &mut Scene| {
        let first = scene.sent.len();
        let count = (0..200).filter(|_| scene.call(None) == link).count();
        (first..scene.sent.len()).for_each(|call| scene.respond(call, "answer", None));
        count
    };
    // It is drawn twice for a quarter of them.
    assert!((30..=70).contains(&share(&mut scene)));
    scene.wait_ms(50);
    assert!((90..=110).contains(&share(&mut scene)));
}

#[test]
fn a_client_keeps_to_a_subset_of_a_large_fleet() {
    assert_eq!(Scene::new(2000).links.len(), 64);
}

/// Makes a call every 2 ms for `seconds`, which the frontends in `failing` refuse after 57 ms.
/// Returns where each went.
fn play_with_refusals(scene: &mut Scene, failing: &[LinkId], seconds: usize) -> Vec<LinkId> {
    let first = scene.sent.len();
    for number in first..first + 500 * seconds {
        scene.call(None);
        scene.acknowledge("receipt");
        scene.wait_ms(2);
        for (age, fails) in [(15, false), (27, true)] {
            let due = number.checked_sub(age);
            if let Some(due) = due.filter(|&due| failing.contains(&scene.sent[due].link) == fails) {
                scene.respond(due, "response", fails.then_some(Refusal::Deadline));
            }
        }
    }
    scene.sent[first..].iter().map(|sent| sent.link).collect()
}

#[test]
fn a_frontend_that_is_cut_off_from_its_servers_is_avoided_until_it_answers_again() {
    let mut scene = Scene::new(4);
    let (cut_off, _) = scene.links[0];
    let share = |links: Vec<LinkId>| links.iter().filter(|&&it| it == cut_off).count();
    assert!(share(play_with_refusals(&mut scene, &[cut_off], 20)) < 30);
    play_with_refusals(&mut scene, &[], 6);
    assert!(share(play_with_refusals(&mut scene, &[], 2)) > 200);
}

#[test]
fn calls_stay_in_their_zone_though_one_in_a_hundred_is_refused() {
    let (mut scene, nearby) = Scene::with_zones();
    for number in 0..2000 {
        assert_eq!(scene.call(None), nearby);
        scene.acknowledge("receipt");
        scene.wait_ms(2);
        scene.respond(number, "response", (number % 100 == 0).then_some(Refusal::Deadline));
    }
}

#[test]
fn calls_leave_their_zone_for_as_long_as_it_refuses_them_all() {
    let (mut scene, nearby) = Scene::with_zones();
    let share = |links: Vec<LinkId>| links.iter().filter(|&&it| it == nearby).count();
    assert!(share(play_with_refusals(&mut scene, &[nearby], 20)) < 100);
    play_with_refusals(&mut scene, &[], 6);
    assert_eq!(share(play_with_refusals(&mut scene, &[], 2)), 1000);
}

#[test]
fn refusals_that_come_together_count_once() {
    let mut scene = Scene::new(2);
    let (paused, _) = scene.links[0];
    for _ in 0..40 {
        scene.call(None);
        scene.acknowledge("receipt");
    }
    for call in 0..40 {
        let refusal = (scene.sent[call].link == paused).then_some(Refusal::Deadline);
        scene.respond(call, "response", refusal);
    }
    scene.wait_ms(30);
    assert!((0..20).any(|_| scene.call(None) == paused));
}

#[test]
fn when_every_frontend_refuses_most_of_them_stay_in_use() {
    let mut scene = Scene::new(8);
    let all: Vec<_> = scene.links.iter().map(|(link, _)| *link).collect();
    play_with_refusals(&mut scene, &all, 10);
    let links = play_with_refusals(&mut scene, &[], 1);
    let busiest = all.iter().map(|link| links.iter().filter(|it| *it == link).count()).max();
    assert!(busiest < Some(links.len() / 5), "{busiest:?}");
}

#[test]
fn a_call_that_took_long_to_decode_moves_in_time_to_be_decoded_again() {
    let mut scene = Scene::new(2);
    let first = scene.call(Some(DEADLINE));
    scene.wait_ms(15);
    scene.acknowledge_with("receipt", Duration::from_millis(15), Point(0));
    scene.frozen.push(first);
    scene.wait_ms(15);
    assert_eq!(scene.sent.len(), 2);
}

#[test]
fn a_refusal_does_not_wait_past_the_deadline_for_a_frozen_frontend() {
    let mut scene = Scene::new(2);
    let first = scene.call(None);
    scene.frozen.push(first);
    scene.wait_ms(58);
    scene.respond(1, "too late", Some(Refusal::Deadline));
    scene.wait_ms(1);
    assert_eq!(scene.outcomes, [Ok("too late")]);
}

#[test]
fn on_a_slow_and_uneven_path_few_calls_are_pinged_for_or_moved() {
    let mut scene = Scene::new(8);
    scene.frozen = scene.links.iter().map(|(link, _)| *link).collect();
    for number in 0..1000 {
        let (pings, delay) = (scene.client.status(scene.now).stats.pings, [1, 5, 7, 6][number % 4]);
        let link = scene.call(None);
        scene.wait_ms(delay);
        scene.acknowledge("receipt");
        if scene.client.status(scene.now).stats.pings > pings {
            scene.wait_ms(2);
            scene.alive(link, true);
        }
        scene.respond(scene.sent.len() - 1, "answer", None);
    }
    let stats = scene.client.status(scene.now).stats;
    assert!(stats.pings < 100 && stats.resent < 20, "{stats:?}");
}

/// Its frontends answer no ping by themselves, and took this long to connect.
fn scene_that_connected_in(ms: u64) -> Scene {
    let mut scene = Scene::new(0);
    scene.frozen = (1..=4).map(LinkId).collect();
    scene.list(0..4);
    scene.wait_ms(ms);
    scene.frozen.clone().into_iter().for_each(|link| scene.alive(link, true));
    scene
}

#[test]
fn a_long_path_does_not_pass_for_a_silence() {
    let mut scene = scene_that_connected_in(3 * 45);
    for calls in 1..=20 {
        scene.call(Some(Duration::from_millis(400)));
        scene.wait_ms(45);
        scene.acknowledge("receipt");
        scene.respond(calls - 1, "answer", None);
        assert_eq!(scene.sent.len(), calls);
    }
}

#[test]
fn a_path_that_has_grown_longer_soon_stops_passing_for_a_silence() {
    let (mut scene, mut copies) = (scene_that_connected_in(0), Vec::new());
    for _ in 0..400 {
        let (first, link) = (scene.sent.len(), scene.call(Some(Duration::from_millis(400))));
        scene.wait_ms(60);
        let (id, held, server) = (scene.sent[first].id, Duration::ZERO, Point(0));
        let message = FromFrontend::Receipt { id, receipt: "", timeout: DEADLINE, held, server };
        scene.handle(Event::Message { link, message });
        scene.respond(first, "answer", None);
        scene.frozen.clone().into_iter().for_each(|link| scene.alive(link, true));
        scene.wait_ms(100);
        copies.push(scene.sent.len() - first);
    }
    assert_eq!((copies[0], copies[200..].iter().max()), (2, Some(&1)));
}

#[test]
fn a_slow_start_passes_for_a_long_path_only_until_a_quick_receipt() {
    let mut scene = scene_that_connected_in(1000);
    for call in 0..100 {
        scene.call(None);
        scene.acknowledge("receipt");
        scene.respond(call, "answer", None);
    }
    scene.call(None);
    scene.wait_ms(7);
    assert_eq!(scene.sent.len(), 102);
}

#[test]
fn when_our_own_path_stalls_the_moves_do_not_add_up_to_a_flood() {
    let mut scene = Scene::new(64);
    scene.frozen = scene.links.iter().map(|(link, _)| *link).collect();
    for _ in 0..150 {
        scene.call(None);
        scene.wait_ms(2);
    }
    assert!(scene.sent.len() < 200, "{}", scene.sent.len());
}

#[test]
fn many_stalls_do_not_pass_for_a_slow_network() {
    let mut scene = Scene::new(8);
    for _ in 0..40 {
        let (before, link) = (scene.sent.len(), scene.call(None));
        scene.frozen = vec![link];
        scene.wait_ms(7);
        assert_eq!(scene.sent.len(), before + 2);
        scene.respond(before + 1, "answer", None);
        scene.wait_ms(100);
        scene.alive(link, true);
        // These earn the next move.
        for _ in 0..10 {
            scene.call(None);
            scene.respond(scene.sent.len() - 1, "answer", None);
        }
    }
}

#[test]
fn the_collector_is_the_frontend_nearest_to_the_server() {
    for nearest in 0..16 {
        let mut scene = Scene::new(16);
        let (first, nearest) = (scene.call(None), scene.links[nearest].0);
        scene.acknowledge_with("receipt", Duration::ZERO, Point((nearest.0 << 56) + 1000));
        scene.handle(Event::LinkDown(first));
        assert!(first == nearest || scene.sent[1].link == nearest);
    }
}

/// Makes calls one after another, whose receipts and pings take 9 ms at `slow`. Returns its share.
fn play_with_a_slow_frontend(scene: &mut Scene, slow: LinkId) -> usize {
    scene.frozen = vec![slow];
    let mut share = 0;
    for _ in 0..400 {
        let sent = scene.sent.len();
        let is_slow = scene.call(None) == slow;
        scene.wait_ms(if is_slow { 5 } else { 1 });
        scene.acknowledge("receipt");
        scene.wait_ms(if is_slow { 4 } else { 8 });
        scene.alive(slow, true);
        scene.respond(sent, "answer", None);
        share += usize::from(is_slow);
    }
    share
}

#[test]
fn a_frontend_that_lags_is_avoided_until_its_pings_are_quick_again() {
    let mut scene = Scene::new(4);
    let (slow, _) = scene.links[0];
    assert!(play_with_a_slow_frontend(&mut scene, slow) < 10);
    scene.frozen.clear();
    play_with_refusals(&mut scene, &[], 4);
    assert!(play_with_refusals(&mut scene, &[], 1).iter().filter(|&&it| it == slow).count() > 80);
}

/// Makes a call every 10 ms for `seconds`, while `starved` is paused for 20 ms in each 70. Returns its calls.
fn play_with_a_starved_frontend(scene: &mut Scene, starved: LinkId, seconds: u64) -> usize {
    let first = scene.sent.len();
    for turn in 0..100 * seconds {
        scene.frozen = Vec::from_iter((turn % 7 < 2).then_some(starved));
        if turn % 7 == 2 {
            scene.alive(starved, true);
        }
        let link = scene.call(None);
        if !scene.frozen.contains(&link) {
            scene.acknowledge("receipt");
        }
        scene.wait_ms(10);
        scene.respond(scene.sent.len() - 1, "answer", None);
    }
    scene.frozen.clear();
    scene.alive(starved, true);
    scene.sent[first..].iter().filter(|it| it.link == starved).count()
}

#[test]
fn a_frontend_that_is_prompt_between_its_pauses_is_avoided_until_they_end() {
    let mut scene = Scene::new(4);
    let (starved, _) = scene.links[0];
    play_with_a_starved_frontend(&mut scene, starved, 3);
    assert_eq!(play_with_a_starved_frontend(&mut scene, starved, 10), 0);
    play_with_refusals(&mut scene, &[], 6);
    assert!(play_with_refusals(&mut scene, &[], 1).contains(&starved));
}

#[test]
fn a_call_moves_sooner_where_answers_are_quick() {
    let mut scene = Scene::new(3);
    for call in 0..1000 {
        scene.call(None);
        scene.acknowledge("receipt");
        scene.wait_ms(15);
        scene.respond(call, "answer", None);
    }
    assert_eq!(scene.client.status(scene.now).stats.pings, 0);
    let link = scene.call(None);
    scene.acknowledge("receipt");
    scene.frozen.push(link);
    scene.wait_ms(25);
    assert_eq!(scene.sent.len(), 1002);
}

#[test]
fn one_slow_frontend_does_not_make_us_wait_longer_for_the_others() {
    let mut scene = Scene::new(4);
    let (slow, _) = scene.links[0];
    play_with_a_slow_frontend(&mut scene, slow);
    let (sent, first) = (scene.sent.len(), scene.call(None));
    scene.acknowledge("receipt");
    scene.frozen.push(first);
    scene.wait_ms(44);
    assert_eq!(scene.sent.len(), sent + 2);
}

#[test]
fn while_nobody_is_heard_few_are_pinged_and_nothing_expired_is_cancelled() {
    let mut scene = Scene::new(64);
    scene.frozen = scene.links.iter().map(|(link, _)| *link).collect();
    for _ in 0..30 {
        scene.call(Some(DEADLINE));
        scene.wait_ms(2);
    }
    assert!(scene.client.status(scene.now).stats.pings < 8);
    scene.wait_ms(60);
    assert_eq!((scene.outcomes.len(), scene.cancelled.len()), (30, 0));
}

#[test]
fn calls_that_name_no_deadline_are_refused_at_the_usual_one_though_they_moved_just_before() {
    let mut scene = Scene::new(4);
    // Every frontend is frozen for so long that its connection is opened again, and its calls move.
    scene.frozen = (0..100).map(LinkId).collect();
    for made in 0..5000_usize {
        assert!(scene.outcomes.len() >= made.saturating_sub(58), "at {made} ms");
        scene.call(None);
        scene.wait_ms(1);
    }
}

#[test]
fn two_frontends_that_fall_silent_among_the_deadlines_cost_no_call_its_outcome() {
    // Calls that have been to both, both pings overdue in one tick, and deadlines in that tick.
    for wakes_at_ms in 990..1000 {
        let mut scene = Scene::new(2);
        let both = Vec::from_iter(scene.links.iter().map(|(link, _)| *link));
        for call in 0..30 {
            scene.call(Some(Duration::from_millis(if call < 8 { 1100 } else { 1000 })));
        }
        for (link, frozen_ms) in [(both[0], 200), (both[1], 200)] {
            scene.frozen = vec![link];
            scene.wait_ms(frozen_ms);
            scene.alive(link, true);
            scene.frozen.clear();
            scene.wait_ms(220);
        }
        scene.frozen = both;
        scene.wait_ms(80);
        // The client is paused, and then looks again a little late.
        scene.now = Time::ZERO + Duration::from_millis(wakes_at_ms);
        scene.handle(Event::Tick);
        scene.now = scene.now + Duration::from_millis(2);
        scene.wait_ms(200);
        assert_eq!(scene.outcomes.len(), 30);
    }
}

#[test]
fn a_dead_connection_is_replaced_however_patient_its_calls_are() {
    let mut scene = Scene::new(1);
    let dead = scene.call(Some(Duration::from_secs(60)));
    scene.frozen.push(dead);
    scene.wait_ms(3000);
    assert_ne!(scene.call(Some(Duration::from_secs(60))), dead);
    // It may only have been frozen.
    scene.respond(0, "answer", None);
    scene.wait_ms(200);
    assert_eq!((&scene.outcomes[..], scene.links.len()), (&[Ok("answer")][..], 1));
}

#[test]
fn a_call_stays_while_its_long_response_comes_and_one_that_cannot_wait_for_that_moves() {
    let mut scene = Scene::new(1);
    let link = scene.call(Some(Duration::from_secs(10)));
    scene.call(None);
    scene.frozen.push(link);
    scene.list(0..2);
    let ends_at = scene.now + Duration::from_millis(9500);
    while scene.now < ends_at {
        scene.handle(Event::Receiving { link, id: CallId(1), ends_at });
        scene.wait_ms(1);
    }
    scene.respond(0, "answer", None);
    assert_eq!(Vec::from_iter(scene.sent.iter().map(|it| it.id.0)), [1, 2, 2]);
    assert_eq!(scene.outcomes.last(), Some(&Ok("answer")));
}

#[test]
fn a_queue_on_the_way_gets_calls_shed_and_neither_a_long_way_nor_a_freeze_does() {
    // A call comes each millisecond, and its response is back at the given one.
    let are_shed = |back_at: fn(u64) -> u64| {
        let (mut scene, mut next) = (Scene::new(1), 0);
        // A ping would wait in the queue too.
        scene.frozen.push(scene.links[0].0);
        for ms in 0..1000 {
            scene.call(None);
            while scene.sent.get(next).is_some_and(|it| back_at(it.id.0) <= ms) {
                scene.respond(next, "answer", None);
                next += 1;
            }
            scene.wait_ms(1);
        }
        scene.outcomes.contains(&Err(Refusal::Overloaded))
    };
    assert!(are_shed(|sent| 2 * sent));
    assert!(!are_shed(|sent| sent + 40));
    assert!(!are_shed(|sent| if sent < 100 { sent } else { sent + 20 }));
    assert!(!are_shed(|sent| if sent < 100 { sent } else { sent.max(600) }));
}

#[test]
fn calls_that_never_arrive_whole_get_others_shed_until_their_way_is_empty() {
    let mut scene = Scene::new(1);
    scene.frozen.push(scene.links[0].0);
    for _ in 0..300 {
        let link = scene.call(None);
        // A frontend says so while it reads long calls.
        scene.alive(link, true);
        scene.wait_ms(1);
    }
    assert!(scene.outcomes.contains(&Err(Refusal::Overloaded)));

    scene.wait_ms(300);
    let before = scene.sent.len();
    scene.call(None);
    assert_eq!(scene.sent.len(), before + 1);
}

#[test]
fn calls_stop_being_shed_once_they_are_answered_though_their_way_stays_uneven() {
    let (mut scene, mut on_the_way) = (Scene::new(1), Vec::new());
    scene.frozen.push(scene.links[0].0);
    let mut shed = Vec::new();
    for ms in 0..1900 {
        let before = scene.sent.len();
        scene.call(None);
        let takes = match ms {
            ..100 => 1,
            100..500 => 70,
            _ => 20,
        };
        on_the_way.extend((before..scene.sent.len()).map(|call| (call, ms + takes)));
        shed.extend((scene.sent.len() == before).then_some(ms));
        for (call, _) in on_the_way.extract_if(.., |it| it.1 <= ms) {
            scene.respond(call, "answer", None);
        }
        scene.wait_ms(1);
    }
    assert!(matches!(shed.last(), Some(..1800)), "{:?}", shed.last());
}

#[test]
fn a_call_moves_if_its_long_response_would_come_too_late() {
    let mut scene = Scene::new(2);
    let link = scene.call(Some(Duration::from_secs(2)));
    scene.frozen.push(link);
    let ends_at = scene.now + Duration::from_secs(5);
    for _ in 0..1000 {
        scene.handle(Event::Receiving { link, id: CallId(1), ends_at });
        scene.wait_ms(1);
    }
    assert_eq!(scene.sent.len(), 2);
}
