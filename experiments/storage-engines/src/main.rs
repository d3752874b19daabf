//! Measures the two durable commits of an admission when many validators share one disk.
//!
//! `storage-engines DIRECTORY ENGINE [PROCESSES] [SUBMISSIONS_PER_SECOND] [SECONDS]` starts one
//! process per validator. At every arrival time each process commits a 20,000-byte proof and then
//! a 1,700-byte certificate, batching the arrivals that are overdue. The result is the time until
//! a quorum of the processes has finished both commits.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};

const VALUE_LENGTHS: [usize; 2] = [20_000, 1_700];
const PREALLOCATED_LENGTH: usize = 40 << 20;

/// Durably writes one batch of keys and values.
type Commit = Box<dyn FnMut(&[(u64, &[u8])]) -> Result<()>>;

fn open_redb(path: &Path, is_two_phase: bool) -> Result<Commit> {
    let database = redb::Database::create(path)?;
    Ok(Box::new(move |batch| {
        let mut transaction = database.begin_write()?;
        transaction.set_two_phase_commit(is_two_phase);
        let mut table = transaction.open_table(redb::TableDefinition::<u64, &[u8]>::new("log"))?;
        for (key, value) in batch {
            table.insert(key, value)?;
        }
        drop(table);
        Ok(transaction.commit()?)
    }))
}

fn open_fjall(path: &Path) -> Result<Commit> {
    let database = fjall::Database::builder(path)
        .worker_threads(1)
        .journal_compression(fjall::CompressionType::None)
        .open()?;
    let keyspace = database.keyspace("log", fjall::KeyspaceCreateOptions::default)?;
    Ok(Box::new(move |batch| {
        let mut writes = database.batch().durability(Some(fjall::PersistMode::SyncData));
        for (key, value) in batch {
            writes.insert(&keyspace, key.to_be_bytes(), *value);
        }
        Ok(writes.commit()?)
    }))
}

/// The lower bound: one write and one fdatasync. A preallocated file needs no metadata update.
fn open_file(path: &Path, preallocated_length: usize) -> Result<Commit> {
    let mut file = File::create(path)?;
    // Small writes keep the page cache in small folios, so a commit writes back only its own pages.
    for _ in 0..preallocated_length / 4096 {
        file.write_all(&[0; 4096])?;
    }
    file.sync_all()?;
    let mut offset = 0;
    Ok(Box::new(move |batch| {
        let bytes = batch.iter().map(|(_, value)| *value).collect::<Vec<_>>().concat();
        file.write_all_at(&bytes, offset)?;
        offset += bytes.len() as u64;
        Ok(file.sync_data()?)
    }))
}

/// Prints the latency of every arrival in microseconds, one per line.
fn run_writer(path: &Path, engine: &str, arrivals: &[SystemTime]) -> Result<()> {
    let mut commit = match engine {
        "redb-two-phase" => open_redb(path, true)?,
        "redb" => open_redb(path, false)?,
        "fjall" => open_fjall(path)?,
        "append" => open_file(path, 0)?,
        "overwrite" => open_file(path, PREALLOCATED_LENGTH)?,
        _ => bail!("ENGINE must be redb-two-phase, redb, fjall, append or overwrite"),
    };
    let value: Vec<u8> = (0..VALUE_LENGTHS[0]).map(|index| ((index * index) >> 3) as u8).collect();
    let mut next_index = 0;
    while let Some(arrival) = arrivals.get(next_index) {
        std::thread::sleep(arrival.duration_since(SystemTime::now()).unwrap_or_default());
        let end_index = arrivals.partition_point(|arrival| *arrival <= SystemTime::now());
        for (phase, length) in VALUE_LENGTHS.into_iter().enumerate() {
            let batch = (next_index..end_index).map(|index| (2 * index + phase) as u64);
            commit(&batch.map(|key| (key, &value[..length])).collect::<Vec<_>>())?;
        }
        for arrival in &arrivals[next_index..end_index] {
            println!("{}", arrival.elapsed()?.as_micros());
        }
        next_index = end_index;
    }
    Ok(())
}

fn run_writers(arguments: &[String], process_count: usize) -> Result<()> {
    let start = SystemTime::now().duration_since(UNIX_EPOCH)? + Duration::from_secs(4);
    fs::create_dir(&arguments[0])?;
    let mut children = Vec::new();
    for index in 0..process_count {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments).env("WRITER_INDEX", index.to_string());
        command.env("START_MICROSECONDS", start.as_micros().to_string());
        children.push(command.stdout(Stdio::piped()).spawn()?);
    }
    let mut latencies_by_process = Vec::new();
    for child in children {
        let output = String::from_utf8(child.wait_with_output()?.stdout)?;
        latencies_by_process.push(output.lines().map(str::parse).collect::<Result<Vec<f64>, _>>()?);
    }
    fs::remove_dir_all(&arguments[0])?;
    let quorum = process_count - (process_count - 1) / 3;
    let select_quorum_latency = |index: usize| {
        let mut values: Vec<f64> = latencies_by_process.iter().map(|row| row[index]).collect();
        values.sort_by(f64::total_cmp);
        values[quorum - 1] / 1000.0
    };
    let mut latencies: Vec<f64> =
        (0..latencies_by_process[0].len()).map(select_quorum_latency).collect();
    latencies.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100]);
    println!("{}: p50 {p50:.1} ms, p99 {p99:.1} ms", arguments[1]);
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, engine, numbers @ ..] = &arguments[..] else {
        bail!("usage: DIRECTORY ENGINE [PROCESSES] [SUBMISSIONS_PER_SECOND] [SECONDS]");
    };
    let parse_number =
        |index, default| numbers.get(index).map_or(Ok(default), |text: &String| text.parse());
    let (process_count, rate, seconds): (u32, u32, u32) =
        (parse_number(0, 31)?, parse_number(1, 16)?, parse_number(2, 15)?);
    let Ok(writer_index) = std::env::var("WRITER_INDEX") else {
        return run_writers(&arguments, process_count as usize);
    };
    let start = UNIX_EPOCH + Duration::from_micros(std::env::var("START_MICROSECONDS")?.parse()?);
    let arrivals: Vec<SystemTime> =
        (0..rate * seconds).map(|index| start + Duration::from_secs(index.into()) / rate).collect();
    run_writer(&Path::new(directory).join(writer_index), engine, &arrivals)
}
