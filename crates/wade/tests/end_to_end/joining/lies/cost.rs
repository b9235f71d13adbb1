//! How many questions it takes to check the states that came with a join.

use super::*;

/// Cleo bans Fay on a fork that the join does not cite, which gives Bob's server a second supplied
/// state. Returns how often her plain server was asked for a state in checking them.
async fn questions_about_a_ragged_join(hub_hides: Hides) -> usize {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { hub, liar, witness, newcomer, room, ada, bob, cleo, .. } = &scene;
    // In a small room answers are short, and each state is asked about.
    let tools = Vec::from_iter((0..200).map(|number| format!("org.example.tool/{number}")));
    join_all(tools.iter().map(|tool| ada.set_state(room, tool, json!({})))).await;
    promote(ada, room, &cleo.id).await;
    converge(cleo, ada, room).await;
    let fay = format!("@fay:{}", hub.name());
    let fays_join = scene.member_event(&fay).await;
    liar.hold("/send/");
    witness.hold("/send/");
    cleo.post(&format!("/rooms/{room}/ban"), json!({ "user_id": fay })).await.ok();
    let ban = state_ids(cleo, room, &[("m.room.member", &fay)]).await;
    let remark = cleo.say(room, "Good riddance").await;
    let mut supplied = vec![ban[0].clone(), remark.clone()];
    if hub_hides == Hides::TheBan {
        scene.falsify(ban, fays_join);
    } else if hub_hides == Hides::NothingAndBansEmil {
        let emil = json!({ "user_id": format!("@emil:{}", hub.name()) });
        ada.post(&format!("/rooms/{room}/ban"), emil).await.ok();
    }
    for _ in 0..12 {
        supplied.push(ada.say(room, "Meanwhile").await);
    }
    // Her server garbles its answers until it is asked about a merge of the fork, so the hub tells both states.
    let asked = Arc::new(Mutex::new(None::<usize>));
    let count = asked.clone();
    witness.answer_some(move |request| {
        let mut count = request.contains("/state_ids/").then(|| count.lock().unwrap())?;
        if count.is_none() && supplied.iter().any(|id| request.contains(&id[1..])) {
            return Some((200, "{}"));
        }
        *count.get_or_insert(0) += 1;
        None
    });
    bob.join(room, hub.name()).await;
    liar.release();
    witness.stop_holding("/send/");
    ada.sees(room, &remark).await;
    let merge = ada.say(room, "All together now").await;
    bob.sees(room, &merge).await;

    newcomer.logs(CHECKED).await;
    converge(bob, ada, room).await;
    asked.lock().unwrap().unwrap()
}

#[derive(PartialEq, Eq)]
enum Hides {
    Nothing,
    NothingAndBansEmil,
    TheBan,
}

#[tokio::test]
async fn one_question_covers_every_supplied_state_unless_the_resident_lied_about_one() {
    let [honest, lying] = [Hides::Nothing, Hides::TheBan].map(questions_about_a_ragged_join);
    // The fork is the older supplied state, and once it is corrected there is no need to ask about
    // the other.
    assert_eq!(tokio::join!(honest, lying), (1, 2));
}

/// Emil is joined on the fork and banned at the join, which is how a hidden ban would look.
#[tokio::test]
async fn a_state_whose_members_decide_who_reads_gets_a_question_of_its_own() {
    assert_eq!(questions_about_a_ragged_join(Hides::NothingAndBansEmil).await, 2);
}

#[tokio::test]
async fn checking_an_honest_resident_costs_two_digests_and_is_not_repeated_after_a_crash() {
    let mut scene = Scene::new(Speaks::Wade).await;
    promote(&scene.ada, &scene.room, &scene.cleo.id).await;
    scene.lie(Vec::new(), Vec::new()).await;
    let answers = Arc::new(Mutex::new(Vec::new()));
    let record = answers.clone();
    scene.witness.falsify("/state_ids/", move |answer| record.lock().unwrap().push(answer.clone()));

    scene.bob.join(&scene.room, scene.hub.name()).await;
    scene.newcomer.logs(CHECKED).await;
    scene.newcomer.crash_and_restart().await;
    scene.cleo.sees(&scene.room, &scene.bob.say(&scene.room, "Back again").await).await;

    let same = json!({ "org.riverbendcommons.difference": { "removed": [], "added": [] } });
    // One before the room turns full, and one after.
    assert_eq!(*answers.lock().unwrap(), [same.clone(), same]);
}

/// The join has five parents, and the hub hides one ban from the state before each.
#[tokio::test]
async fn a_wade_witness_corrects_all_the_states_that_lack_one_event_in_two_steps() {
    let scene = Scene::large(Speaks::Wade).await;
    let Scene { world, hub, honest, witness, newcomer, room, ada, bob, cleo, .. } = &scene;
    let (member, eve) = (Puppet::new(world).await, format!("@eve:{}", hub.name()));
    let pen = Pen::of(&member, hub, ada, room).await.at_depth(300);
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": eve })).await.ok();
    let last = ada.say(room, "Nothing to see").await;
    cleo.sees(room, &last).await;
    scene.falsify(scene.member_event(&eve).await, Vec::new());
    let forks = Vec::from_iter((0..5).map(|number| pen.message(&number.to_string(), &last)));
    for (server, user) in [(hub, ada), (honest, cleo)] {
        push(&member, server, &Vec::from_iter(forks.iter().map(pdu))).await.ok();
        user.sees(room, forks[4].id().as_str()).await;
    }
    witness.hold("state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;

    witness.release();

    scene.ends_right().await;
    newcomer.logs("has corrected further states at once").await;
    // A digest that differs may have begun a second hearing.
    assert!(newcomer.log().matches(CORRECTED).count() <= 2);
}
