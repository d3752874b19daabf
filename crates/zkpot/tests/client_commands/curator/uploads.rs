//! A withdrawal ends the upload of its holdout.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use super::{spawn_agent, wait_for_event};
use crate::holdout::CURATOR;
use crate::rolling::{spawn_curator, start_cluster};

/// Only an upload sends this much in one read.
const MIN_UPLOAD_LENGTH: usize = 8 << 10;

/// Serves one tunnel of a CONNECT proxy. It forwards no upload, and reports each on `sender`.
fn serve_tunnel(client: TcpStream, sender: mpsc::Sender<()>) -> io::Result<()> {
    let lines = BufReader::new(&client).lines().map_while(Result::ok);
    let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
    let validator = TcpStream::connect(head.split(' ').nth(1).unwrap_or_default())?;
    (&client).write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    let (mut reader, mut writer) = (validator.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut reader, &mut writer));
    let mut buffer = vec![0; 2 * MIN_UPLOAD_LENGTH];
    while let length @ 1.. = (&client).read(&mut buffer)? {
        if length >= MIN_UPLOAD_LENGTH {
            let _ = sender.send(());
            return io::copy(&mut &client, &mut io::sink()).map(drop);
        }
        (&validator).write_all(&buffer[..length])?;
    }
    validator.shutdown(std::net::Shutdown::Both)
}

#[test]
fn a_withdrawal_cancels_the_upload() {
    let cluster = start_cluster(1, 2000, 1);
    let (listener, (sender, uploads)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let config = fs::read_to_string(cluster.get_path("curator/curator.toml")).unwrap();
    let address = listener.local_addr().unwrap();
    cluster.write_text("curator/curator.toml", format!("proxy = 'http://{address}'\n{config}"));
    thread::spawn(move || {
        for client in listener.incoming() {
            let sender = sender.clone();
            thread::spawn(move || serve_tunnel(client?, sender));
        }
    });
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    uploads.recv_timeout(Duration::from_secs(120)).unwrap();
    cluster.run_command(format!("curator withdraw rows-0000.csv {CURATOR}")).unwrap();
    uploads.try_iter().for_each(drop);
    wait_for_event(&curator, "withdrawn", "rows-0000.csv");
    assert!(uploads.try_recv().is_err(), "an upload has started after the withdrawal");
}
