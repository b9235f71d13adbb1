use futures_util::FutureExt;
use ruma::{push::PushConditionRoomCtx, room_id, serde::Raw, uint, user_id};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};

use super::{body::Body, *};
use crate::PushRulesContent;

#[test]
fn globs_match_as_the_specification_says() {
    for (pattern, text, is_whole, is_word) in [
        ("lunc?*", "Lunch plans", true, true),
        ("lunc?*", "lunc", false, false),
        ("lunc?*", " lunch", false, true),
        ("ex*ple", "An exciting triple-whammy", false, true),
        ("ex*ple", "examples", false, false),
        ("ada", "canada, ada_, adam", false, false),
        ("ada", "canada (Ada)", false, true),
        ("a a", "aa a a", false, true),
        ("@room", "hi@room!", false, true),
        ("É?É", "éàé", true, true),
        ("*", "", true, true),
        ("", "text", false, false),
    ] {
        let glob = Glob::new(pattern);
        let found = (glob.matches(text), glob.is_in(&Body::new(text)));
        assert_eq!(found, (is_whole, is_word), "{pattern} in {text}");
    }
    assert!(!Glob::literal("wh?").is_in(&Body::new("who")));
}

/// ruma's evaluator is too slow to serve, but it is a second opinion.
#[test]
fn the_verdicts_are_those_of_ruma() {
    let (user, room) = (user_id!("@ada:a.test"), room_id!("!Room:a.test"));
    let own = json!({ "global": {
        "override": [
            { "rule_id": "elsewhere", "default": false, "enabled": true, "actions": [],
              "conditions": [{ "kind": "event_match", "key": "room_id", "pattern": "!b:a.test" }] },
            { "rule_id": "odd", "default": false, "enabled": true, "actions": [],
              "conditions": [{ "kind": "org.example.unknown" }] },
        ],
        "content": [{ "rule_id": "k", "default": false, "enabled": true, "pattern": "solder*",
                      "actions": ["notify", { "set_tweak": "highlight" }] }],
        "sender": [{ "rule_id": "@bore:a.test", "default": false, "enabled": true, "actions": [] }],
    } });
    let ruleset = PushRulesContent::new(user, Some(&to_raw_value(&own).unwrap())).global;
    let (compiled, name) = (CompiledRules::new(&ruleset), Glob::literal("Countess"));
    let context = RoomContext { id: room, view: None, display_name: Some(&name) };

    let contents = [
        json!({ "body": "Hello" }),
        json!({ "body": "Hello, Ada" }),
        json!({ "body": "Hello, countess", "msgtype": "m.notice" }),
        json!({ "body": "Hello, countess" }),
        json!({ "body": "Hello, Ada", "m.mentions": {} }),
        json!({ "body": "Hello", "m.mentions": { "user_ids": [user] } }),
        json!({ "body": "Soldering irons" }),
        json!({ "body": 7, "m.relates_to": { "rel_type": "m.replace" } }),
        json!({ "membership": "invite" }),
    ];
    let types = ["m.room.message", "m.room.encrypted", "m.reaction", "m.room.member", "other"];
    for (content, event_type) in contents.iter().flat_map(|it| types.map(|name| (it, name))) {
        for (sender, members) in [("@bob:a.test", 2_u32), ("@bob:a.test", 3), ("@bore:a.test", 2)] {
            let event = json!({ "type": event_type, "sender": sender, "state_key": user, "content": content });
            let raw = Raw::<Value>::new(&event).unwrap();
            let mut theirs =
                PushConditionRoomCtx::new(room.into(), uint!(0), user.into(), "Countess".into());
            theirs.member_count = members.into();
            let expected = ruleset.get_match(&raw, &theirs).now_or_never().unwrap();
            let expected = expected.filter(|rule| rule.triggers_notification());

            let mut parsed = ParsedEvent::new(raw.json()).unwrap();
            parsed.member_count = Some(members.into());
            let rule = compiled.in_room(room).notifying(&parsed, &context).unwrap();
            let (ours, expected) =
                (rule.map(|it| &it.actions[..]), expected.map(|it| it.actions()));
            assert_eq!(json!(ours), json!(expected), "{event}");
        }
    }
}

#[test]
fn a_mention_counts_beside_any_json_and_takes_little_memory() {
    let (user, room) = (user_id!("@ada:a.test"), room_id!("!room:a.test"));
    let rules = CompiledRules::new(&PushRulesContent::new(user, None).global);
    let context = RoomContext { id: room, view: None, display_name: None };
    for beside in [
        json!(vec![json!({ "a": 0 }); 7000]).to_string(),
        json!(vec![0; 30_000]).to_string(),
        Value::from_iter((0..4000).map(|n| (n.to_string(), json!({ "a": 0 })))).to_string(),
        "[".repeat(200) + &"]".repeat(200),
    ] {
        let event = format!(
            r#"{{ "type": "m.room.message", "sender": "@bob:a.test",
                 "content": {{ "a": {beside}, "m.mentions": {{ "user_ids": ["{user}"] }} }} }}"#
        );
        let parsed = ParsedEvent::new(&RawValue::from_string(event).unwrap()).unwrap();
        assert!(rules.in_room(room).notifying(&parsed, &context).unwrap().unwrap().highlights);
        assert!(parsed.weight() < 640 << 10, "{} bytes", parsed.weight());
    }
}
