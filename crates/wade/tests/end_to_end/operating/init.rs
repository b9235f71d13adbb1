//! `wade init`, and the first start after it.

use std::{
    fs,
    path::Path,
    process::{Command, Output},
};

use crate::harness::{Client, Port, Process, User, World};

fn wade(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_wade"));
    command.env_clear().current_dir(folder).args(arguments.split(' '));
    command
}

fn run(folder: &Path, arguments: &str) -> Result<String, String> {
    let Output { status, stdout, stderr } = wade(folder, arguments).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if status.success() { Ok(text(stdout)) } else { Err(text(stderr)) }
}

#[tokio::test]
async fn init_and_serve_make_a_server_whose_first_user_is_its_admin() {
    for options in ["", " --behind-proxy"] {
        let world = World::on_sqlite();
        let (folder, ports) = (world.folder("new"), [(); 3].map(|()| Port::reserve()));
        let printed = run(&folder, &format!("init a.test --host matrix.a.test{options}")).unwrap();
        let token = fs::read_to_string(folder.join("data/admin.token")).unwrap();
        let key = fs::read(folder.join("data/signing.key")).unwrap();
        assert!(printed.contains(token.trim()) && printed.contains("wade serve\n"), "{printed}");

        let settings = fs::read_to_string(folder.join("wade.toml")).unwrap();
        // The default is shown and not set, or it would overrule the list of a Synapse that is imported.
        let lines = Vec::from_iter(settings.lines().filter(|it| it.contains("notaries")));
        assert_eq!(lines, [r#"#notaries = ["matrix.org"]"#]);

        let mut serve = wade(&folder, "serve");
        serve
            .env("WADE_FEDERATION__NOTARIES", "[]")
            .env("WADE_CLIENT__LISTEN", ports[0].address().to_string())
            .env("WADE_FEDERATION__LISTEN", ports[1].address().to_string())
            .env("WADE_ACME__DIRECTORY", format!("https://{}/nobody", ports[2].address()));
        let client = Client::new(ports[0].address());
        let _process = Process::serve(serve, &folder.join("log"), &client).await;

        let found = client.get("/.well-known/matrix/client").await.ok();
        assert_eq!(found["m.homeserver"]["base_url"], "https://matrix.a.test");
        User::register_by_token(&client, "eve", "a guess").await.refused(401, "M_FORBIDDEN");
        let ada = User::register_by_token(&client, "ada", token.trim()).await;
        User::from_login(&client, ada).get("/_synapse/admin/v1/server_version").await.ok();
        assert_eq!(fs::read(folder.join("data/signing.key")).unwrap(), key);
    }
}

#[test]
fn init_overwrites_nothing_and_refuses_a_name_that_cannot_have_a_certificate() {
    let world = World::on_sqlite();
    let folder = world.folder("new");
    assert!(run(&folder, "serve").unwrap_err().contains("`wade init`"));
    for name in ["localhost", "a.test:8448", "192.0.2.1"] {
        assert!(run(&folder, &format!("init {name}")).unwrap_err().contains("--behind-proxy"));
    }
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    run(&folder, "init a.test").unwrap();
    assert!(run(&folder, "init b.test").unwrap_err().contains("not overwritten"));
    assert!(fs::read_to_string(folder.join("wade.toml")).unwrap().contains("\"a.test\""));
}
