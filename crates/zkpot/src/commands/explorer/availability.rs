//! Which validators answer at present.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use zkpot_api::Availability;
use zkpot_client::{Endpoint, LedgerReader};
use zkpot_ledger::get_quorum_size;

/// It also limits how much the ages of the answers in one report differ.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
pub struct AvailabilityReport {
    quorum_size: usize,
    validators: Vec<ValidatorAvailability>,
}

#[derive(Serialize)]
struct ValidatorAvailability {
    name: String,
    #[serde(flatten)]
    response: Response,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Response {
    Availability(Availability),
    Error(String),
}

/// Sends one request to each validator, all at the same time.
pub async fn fetch_availability(reader: &LedgerReader) -> AvailabilityReport {
    let validators = join_all(reader.get_endpoints().into_iter().map(query_validator)).await;
    AvailabilityReport { quorum_size: get_quorum_size(validators.len()), validators }
}

async fn query_validator(endpoint: Arc<Endpoint>) -> ValidatorAvailability {
    let response = match timeout(RESPONSE_TIMEOUT, endpoint.fetch_gateway_status()).await {
        Ok(Ok(status)) => Response::Availability(status.availability),
        Ok(Err(error)) => Response::Error(error.to_string()),
        Err(_) => Response::Error(format!("no answer within {} s", RESPONSE_TIMEOUT.as_secs())),
    };
    ValidatorAvailability { name: endpoint.get_validator().name.clone(), response }
}
