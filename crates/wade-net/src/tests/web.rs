//! Requests to web servers.

use std::net::Ipv4Addr;

use axum::Router;
use tokio::net::TcpListener;

use super::world::World;
use crate::{Error, WebClient};

#[tokio::test]
async fn a_name_that_turns_private_after_a_visit_is_not_dialled_again() {
    let (mut world, public) = (World::new().await, Ipv4Addr::new(127, 0, 0, 2));
    world.settings.allow_ips = vec![format!("{public}/32").parse().unwrap()];
    let web = WebClient::new(&world.settings).unwrap();
    let site = TcpListener::bind((public, 0)).await.unwrap();
    let url =
        format!("http://site.example:{}/", site.local_addr().unwrap().port()).parse().unwrap();
    tokio::spawn(axum::serve(site, Router::new()).into_future());

    world.rebind("site.example", public);
    web.get_start(&url, |_| 0).await.unwrap();
    world.rebind("site.example", Ipv4Addr::LOCALHOST);
    let answer = web.get_start(&url, |_| 0).await;
    assert!(matches!(answer, Err(Error::Unreachable(why)) if why.contains("allow_ips")));
}
