use std::fs;

use super::*;

pub(crate) fn read(file: &str, environment: &[(&str, &str)]) -> Result<Settings> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("wade.toml");
    fs::write(&path, file)?;
    let environment = environment.iter().map(|&(name, value)| (name.into(), value.into()));
    Settings::read(Source::new(Some(&path), environment)?)
}

fn complaint(file: &str, environment: &[(&str, &str)]) -> String {
    format!("{:#}", read(file, environment).unwrap_err())
}

#[test]
fn the_example_file_is_valid_with_every_line_switched_on() {
    let example = include_str!("../../../../wade.example.toml");
    assert!(read(example, &[]).unwrap().federation.tls.is_none());
    let all_on: Vec<_> = example
        .lines()
        .map(|line| line.strip_prefix('#').filter(|rest| !rest.starts_with(' ')).unwrap_or(line))
        .collect();
    assert!(read(&all_on.join("\n"), &[]).unwrap().federation.tls.is_some());
}

#[test]
fn the_default_notary_is_turned_off_only_by_an_empty_list() {
    let notaries = |line: &str, environment| {
        let settings = read(&format!("server_name = 'a'\n{line}"), environment).unwrap();
        settings.federation.conduct.notaries
    };
    assert_eq!(notaries("", &[]), ["matrix.org"]);
    assert_eq!(notaries("federation.notaries = ['b.test']", &[]), ["b.test"]);
    assert!(notaries("federation.notaries = []", &[]).is_empty());
    assert!(notaries("", &[("WADE_FEDERATION__NOTARIES", "[]")]).is_empty());
}

#[test]
fn a_no_break_space_is_named_if_the_file_cannot_be_read() {
    let complaint = complaint("log = 'info'\nserver_name =\u{a0}'a.test'", &[]);
    assert!(complaint.ends_with("line 2 has a no-break space"), "{complaint}");
}

#[test]
fn the_environment_overrides_the_file_with_values_of_any_type() {
    let environment = [
        ("WADE_CLIENT__LISTEN", "[::1]:9"),
        ("WADE_ROOMS__DEFAULT_VERSION", "10"),
        ("WADE_LIMITS__RATE_LIMITS", "false"),
        ("WADE_FEDERATION__ALLOW_IPS", r#"["10.0.0.0/8", "::1"]"#),
        ("WADE_FEDERATION__HOSTS", r#"{ "b.test" = "10.0.0.2:8448" }"#),
        ("WADE_PORT", "tcp://10.0.0.1:80"),
    ];
    let settings = read("server_name = 'a'\nclient.listen = '0.0.0.0:1'", &environment).unwrap();
    assert_eq!(settings.client_listen.port(), 9);
    assert_eq!(settings.default_room_version, RoomVersion::V10);
    assert_eq!(settings.rate_limits, RateLimits::Off);
    assert_eq!(settings.federation.outgoing.allow_ips.len(), 2);
    assert_eq!(settings.federation.outgoing.hosts.len(), 1);
}

#[test]
fn spaces_around_a_url_are_no_part_of_it() {
    let settings = read("server_name = 'a'\nclient.public_url = 'https://a.test '", &[]).unwrap();
    assert_eq!(settings.client_public_url.unwrap(), "https://a.test");
}

#[test]
fn an_unknown_setting_names_the_nearest_known_one() {
    let cases = [
        ("[presense]\nenabled = true", "`presence.enabled`"),
        ("servername = 'a'", "`server_name`"),
        ("[federation]\ntls_crt = 'c'\ntls_key = 'k'", "`federation.tls_cert`"),
        ("[client]\nrate_limits = false", "`limits.rate_limits`"),
        ("[registation]\nmode = 'open'", "`registration.mode`"),
    ];
    for (file, nearest) in cases {
        let complaint = complaint(file, &[]);
        assert!(complaint.ends_with(&format!("did you mean {nearest}?")), "{complaint}");
    }
    assert_eq!(
        complaint("server_name = 'a'", &[("WADE_CLIENT_LISTEN", "0.0.0.0:1")]),
        "unknown setting `WADE_CLIENT_LISTEN`; did you mean `WADE_CLIENT__LISTEN`?"
    );
}

#[test]
fn a_wrong_value_is_named_in_one_line() {
    let cases = [
        ("", "`server_name`"),
        ("server_name = 'a'\ndata_dir = '~/wade'", "`data_dir`"),
        ("server_name = 'a'\ndata_dir = ''", "`data_dir`"),
        ("server_name = 'a'\ndata_dir = 'data '", "`data_dir`"),
        ("server_name = 'a'\nmedia.dir = ''", "`media.dir`"),
        ("server_name = 'a'\nmedia.dir = '~'", "`media.dir`"),
        ("server_name = 'a'\nmedia.dir = '$HOME/media'", "`media.dir`"),
        ("server_name = 'a'\nclient.public_url = 'https://a/#/login'", "`client.public_url`"),
        ("server_name = 'a'\nturn = { uris = ['turn:t '], shared_secret = 's' }", "`turn.uris`"),
        ("server_name = 'a'\nturn = { uris = ['turn:t'], shared_secret = '' }", "it is empty"),
        ("server_name = 'a'\nturn = { uris = ['t.test:3478'], shared_secret = 's' }", "`turn:`"),
        ("server_name = 'not a name'", "`server_name`"),
        ("server_name = 'a'\nclient.listen = 8008", "`client.listen`"),
        ("server_name = 'a'\nregistration.mode = 'ajar'", "`closed`, `token`, `open`"),
        ("server_name = 'a'\nregistration.token = ''", "`registration.token`"),
        ("server_name = 'a'\nrooms.default_version = '5'", "`rooms.default_version`"),
        ("server_name = 'a'\nfederation.tls_key = 'k'", "`federation.tls_cert`"),
        ("server_name = 'a'\nfederation.allow_ips = ['lan']", "`lan`"),
        ("server_name = 'a'\nfederation.extra_ca = ['ca.pem']", "ca.pem"),
        ("server_name = 'a'\nfederation.denied_servers = ['b.test:8448']", "without a port"),
        ("server_name = 'a'\nfederation.allowed_servers = ['https://b.test']", "`https://b.test`"),
        ("server_name = 'a.test'\nfederation.denied_servers = ['*.test']", "own name"),
        ("server_name = 'a'\nclient.public_url = 'https://'", "`client.public_url`"),
        ("server_name = 'a'\nlogin.oauth = true", "`client.public_url`"),
        ("server_name = 'a'\nemail.from = 'a@a.test'", "`email.smtp_url`"),
        (
            "server_name = 'a'\nemail = { from = 'Wade', smtp_url = 'smtps://m.test' }",
            "`email.from`",
        ),
        ("server_name = 'a'\nemail = { from = 'a@a.test', smtp_url = 'm.test' }", "smtps://"),
        (
            "server_name = 'a'\nemail = { from = 'a@a.test', smtp_url = 'smtp://m.test' }",
            "in the clear",
        ),
        ("server_name = 'a'\nlogin.passwords = false", "`login.providers`"),
        ("server_name = 'a'\nlogin.trusted_clients = ['app.test']", "`login.trusted_clients`"),
        ("login.providers = [{ issuer = 'http://id.test' }]", "must begin with https://"),
        (
            "login.providers = [{ id = 'a', name = 'A', issuer = 'https://a', client_id = 'w' }]",
            "`client.public_url`",
        ),
        ("server_name = 'a'\nlog = 'verbose'", "`verbose` is not one of"),
        ("server_name = 'a'\nlog = 'info,wade_http='", "`log`"),
        ("server_name = 'a'\nlog_format = 'xml'", "`text` or `json`"),
        ("server_name = 'a'\n[client", "line 2"),
    ];
    for (file, named) in cases {
        let complaint = complaint(file, &[]);
        assert!(complaint.contains(named) && !complaint.contains('\n'), "{complaint}");
    }
}

#[test]
fn no_variable_of_the_replicated_recipe_is_taken_for_a_misspelt_setting() {
    let script = include_str!("../../../../deploy/replicated/one-machine");
    let words = script.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("WADE_")) {
        if let Err(error) = read("server_name = 'a.test'", &[(name, "postgres://localhost/wade")]) {
            panic!("{error}");
        }
    }
}

#[test]
fn an_age_that_can_be_misread_is_refused_with_the_spellings_that_cannot() {
    for setting in ["messages_for", "remote_media_for", "redacted_for", "messages_at_least"] {
        let about =
            |age| complaint(&format!("server_name = 'a'\nretention.{setting} = {age}"), &[]);
        for age in ["'6m'", "'6 M'", "'1y 6m'", "'6'", "6"] {
            let said = about(age);
            assert!([setting, "10min", "6months"].iter().all(|it| said.contains(it)), "{said}");
        }
        assert!(about("'0d'").contains("at once or never"));
    }
    for (age, seconds) in [("6min", 360), ("6months", 6 * 2_630_016), ("1d 12h", 129_600)] {
        assert_eq!(crate::duration::parse(age), Ok(Duration::from_secs(seconds)));
    }
}

#[test]
fn a_version_may_be_a_number_and_an_address_may_be_localhost() {
    let settings = read(
        "server_name = 'a'\nclient.listen = 'localhost:8108'\nrooms.default_version = 11",
        &[],
    )
    .unwrap();
    assert_eq!(settings.client_listen.to_string(), "127.0.0.1:8108");
    assert_eq!(settings.default_room_version, RoomVersion::V11);
}

#[test]
fn a_number_or_a_truth_value_may_be_in_quotes() {
    let file = "server_name = 'a'\nstorage.space_mib = '36'\nrooms.public_directory = 'true'";
    let settings = read(file, &[]).unwrap();
    assert_eq!((settings.database_bytes, settings.has_public_directory), (Some(36 << 20), true));
}
