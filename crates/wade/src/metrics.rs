//! Serves the metrics in Prometheus's text format, on a listener of their own.
//!
//! Any crate reports through the `metrics` facade, with names that start with `wade_`. Unless the
//! operator has set `metrics.listen`, nothing is recorded.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::{Router, routing::get};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::time;
use tokio_util::sync::CancellationToken;
use wade_admin::Monitor;
use wade_http::Connections;

use crate::listener::Listener;

/// Histograms keep every sample until they are summed up, whether or not anybody asks for them.
const SUMMED_UP_EVERY: Duration = Duration::from_secs(5);

/// Every histogram measures time. Buckets, unlike quantiles, can be added up across routes.
const SECONDS: [f64; 10] = [0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0];

pub(crate) struct Metrics {
    listener: Listener,
    recorder: PrometheusHandle,
}

impl Metrics {
    /// Call this before building any part that has metrics, since those register as they are made.
    pub(crate) fn start_recording(address: SocketAddr) -> Result<Self> {
        let recorder = PrometheusBuilder::new().set_buckets(&SECONDS)?.install_recorder();
        let recorder = recorder.context("cannot record metrics")?;
        Ok(Self { listener: Listener::bind(address, None)?, recorder })
    }

    pub(crate) async fn serve(
        self,
        monitor: Arc<Monitor>,
        connections: Connections,
        stop: CancellationToken,
    ) {
        let Self { listener, recorder } = self;
        let renderer = recorder.clone();
        let scrape = async move || {
            let by_name = monitor.update_metrics().await;
            renderer.render() + &by_name
        };
        let router = Router::new().route("/metrics", get(scrape));
        let summing = stop.run_until_cancelled(async {
            loop {
                time::sleep(SUMMED_UP_EVERY).await;
                recorder.run_upkeep();
            }
        });
        tokio::join!(listener.serve(router, connections, stop.clone()), summing);
    }
}
