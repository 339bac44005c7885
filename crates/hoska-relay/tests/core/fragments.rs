//! The relay's side of uploads in fragments.

use hoska_wire::fragment::{Fragment, Manifest};
use hoska_wire::frame::{DeviceFrame, Refusal};
use hoska_wire::{Class, Envelope};

use crate::cluster::{Cluster, DeviceIndex};

const PREFIX_LENGTH: u32 = 25_000;

/// Returns a cluster in which relay 0 has a prefix of the event, under the first credential.
fn start_upload() -> (Cluster, Envelope, Manifest) {
    let mut cluster = Cluster::start(3);
    let event = cluster.create_group(1).create_event(Class::Message, 60_000);
    let (manifest, device) = (Manifest::compute(event.bytes()), connect_device(&mut cluster, 0, 1));
    let fragment = Fragment::cut(manifest, event.bytes(), 0, PREFIX_LENGTH as usize);
    assert_eq!(
        get_uploaded_length(&mut cluster, device, &DeviceFrame::Fragment(fragment)),
        PREFIX_LENGTH
    );
    (cluster, event, manifest)
}

fn connect_device(cluster: &mut Cluster, edge: usize, credential_seed: u8) -> DeviceIndex {
    let credential = cluster.issue_credential(credential_seed);
    cluster.connect_with_credential(edge, &credential)
}

fn get_uploaded_length(cluster: &mut Cluster, device: DeviceIndex, frame: &DeviceFrame) -> u32 {
    cluster.devices[device].send_frame(frame);
    cluster.wait_until("the relay responds", |it| it.devices[device].uploaded_length.is_some());
    cluster.devices[device].uploaded_length.take().unwrap()
}

#[test]
fn upload_is_resumed_only_under_its_own_credential() {
    let (mut cluster, _, manifest) = start_upload();
    let frame = DeviceFrame::ResumeUpload { manifest, source: cluster.get_id(0) };
    for (edge, credential_seed, expected_length) in
        [(0, 2, 0), (1, 2, 0), (0, 1, PREFIX_LENGTH), (1, 1, PREFIX_LENGTH)]
    {
        let device = connect_device(&mut cluster, edge, credential_seed);
        assert_eq!(get_uploaded_length(&mut cluster, device, &frame), expected_length);
    }
}

#[test]
fn upload_starts_again_if_its_source_is_silent() {
    let (mut cluster, _, manifest) = start_upload();
    let device = connect_device(&mut cluster, 1, 1);
    cluster.isolate_relays(&[0]);
    let frame = DeviceFrame::ResumeUpload { manifest, source: cluster.get_id(0) };
    assert_eq!(get_uploaded_length(&mut cluster, device, &frame), 0);
}

#[test]
fn upload_is_published_only_once_it_is_complete() {
    let (mut cluster, event, manifest) = start_upload();
    let device = connect_device(&mut cluster, 0, 1);
    let request = cluster.devices[device].send_publish_upload(&event);
    let refusal = &cluster.wait_for_outcome(device, request).refusal;
    assert!(matches!(refusal, Some(Refusal::Unavailable { .. })), "{refusal:?}");
    let rest = Fragment::cut(manifest, event.bytes(), PREFIX_LENGTH, usize::MAX);
    cluster.devices[device].send_frame(&DeviceFrame::Fragment(rest));
    let request = cluster.devices[device].send_publish_upload(&event);
    assert!(cluster.wait_for_outcome(device, request).is_saved());
}
