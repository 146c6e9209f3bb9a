//! A client in Rust, without crates. Usage: client CONFIG. It calls daemon.0, and writes, watches and reads a key.
//!
//! Its output structs declare only the members that it reads, as a program with an older header would.

use std::cell::RefCell;
use std::ffi::{c_void, CStr, CString};
use std::mem::size_of;
use std::os::raw::{c_char, c_int, c_short, c_ulong};
use std::ptr::{null, null_mut};

type Handle = *mut c_void;
type Status = i32;
const INVALID_ARGUMENT: Status = 7;

#[repr(C)]
#[derive(Clone, Copy)]
struct Bytes(*const u8, usize);

impl Bytes {
    fn from_slice(bytes: &[u8]) -> Bytes {
        Bytes(bytes.as_ptr(), bytes.len())
    }
    unsafe fn to_vec(self) -> Vec<u8> {
        if self.1 == 0 {
            return Vec::new();
        }
        std::slice::from_raw_parts(self.0, self.1).to_vec()
    }
}

#[repr(C)]
struct Options {
    struct_size: usize,
    config_path: *const c_char,
    user_data_and_callbacks: [usize; 6],
    shard_count: usize,
    request_timeout_ms: u64,
    client_index: u64,
    receive_regions: [usize; 3],
    standalone_config_and_callbacks: [usize; 3],
}

#[repr(C)]
struct Message {
    struct_size: usize,
    payload: Bytes,
    shared_payload: Handle,
    header: Bytes,
    metadata: Bytes,
    channel: u32,
    min_map_epoch: u64,
}

#[repr(C)]
struct StoredMessage {
    payload: Bytes,
}

#[repr(C)]
struct Delivery {
    message: *const StoredMessage,
}

#[repr(C)]
struct CallResult {
    reply: *const Delivery,
}

#[repr(C)]
struct Entry {
    key: Bytes,
    value: Bytes,
}

#[repr(C)]
struct StoreResult {
    index: u64,
    entries: *const *const Entry,
    entry_count: usize,
}

#[repr(C)]
struct PollDescriptor(c_int, c_short, c_short);

type Callback<T> = unsafe extern "C" fn(Handle, Status, *const T);
type WatchCallback = unsafe extern "C" fn(Handle, Status, *const *const Entry, usize);

#[link(name = "seqlink")]
extern "C" {
    fn seqlink_get_error_message() -> *const c_char;
    fn seqlink_open_context(options: *const Options, context: *mut Handle) -> Status;
    fn seqlink_close_context(context: Handle) -> Status;
    fn seqlink_attach_loop(context: Handle, shard_index: usize, event_loop: *mut Handle) -> Status;
    fn seqlink_detach_loop(event_loop: Handle) -> Status;
    fn seqlink_get_descriptor(event_loop: Handle) -> c_int;
    fn seqlink_process_events(event_loop: Handle) -> Status;
    fn seqlink_wrap_buffer(
        bytes: Bytes,
        on_release: unsafe extern "C" fn(Handle),
        user_data: Handle,
        payload: *mut Handle,
    ) -> Status;
    fn seqlink_free_payload(payload: Handle);
    fn seqlink_open_session(context: Handle, peer_name: *const c_char, session: *mut Handle) -> Status;
    fn seqlink_free_session(session: Handle);
    fn seqlink_start_call(
        session: Handle,
        request: *const Message,
        timeout_ms: u64,
        callback: Callback<CallResult>,
        user_data: Handle,
        call: *mut Handle,
    ) -> Status;
    fn seqlink_get_value(context: Handle, key: Bytes, callback: Callback<StoreResult>, user_data: Handle) -> Status;
    fn seqlink_put_value(
        context: Handle,
        key: Bytes,
        value: Bytes,
        callback: Callback<StoreResult>,
        user_data: Handle,
    ) -> Status;
    fn seqlink_watch_prefix(
        context: Handle,
        prefix: Bytes,
        after_version: u64,
        callback: WatchCallback,
        user_data: Handle,
        watch: *mut Handle,
    ) -> Status;
    fn seqlink_free_watch(watch: Handle);
}

extern "C" {
    fn poll(descriptors: *mut PollDescriptor, count: c_ulong, timeout_ms: c_int) -> c_int;
}

/// A version and a value. It is not thread-safe, because these callbacks run only on the loop's thread.
type Outcome = RefCell<Option<(u64, Vec<u8>)>>;

unsafe fn get_error_message() -> String {
    CStr::from_ptr(seqlink_get_error_message()).to_string_lossy().into_owned()
}

unsafe fn check_status(status: Status) {
    assert_eq!(status, 0, "{}", get_error_message());
}

unsafe extern "C" fn record_reply(outcome: Handle, status: Status, result: *const CallResult) {
    check_status(status);
    (*(outcome as *const Outcome)).replace(Some((0, (*(*(*result).reply).message).payload.to_vec())));
}

unsafe extern "C" fn record_result(outcome: Handle, status: Status, result: *const StoreResult) {
    check_status(status);
    let value = if (*result).entry_count == 0 { Vec::new() } else { (**(*result).entries).value.to_vec() };
    (*(outcome as *const Outcome)).replace(Some(((*result).index, value)));
}

unsafe extern "C" fn record_change(outcome: Handle, status: Status, changes: *const *const Entry, _: usize) {
    check_status(status);
    (*(outcome as *const Outcome)).replace(Some((0, (**changes).key.to_vec())));
}

/// The library owns the boxed vector until it calls this, on any thread.
unsafe extern "C" fn drop_buffer(buffer: Handle) {
    drop(Box::from_raw(buffer as *mut Vec<u8>));
    println!("released");
}

unsafe fn wait_for_outcome(event_loop: Handle, outcome: &Outcome) -> (u64, Vec<u8>) {
    loop {
        if let Some(result) = outcome.take() {
            return result;
        }
        if poll(&mut PollDescriptor(seqlink_get_descriptor(event_loop), 1, 0), 1, -1) == 1 {
            check_status(seqlink_process_events(event_loop));
        }
    }
}

unsafe fn run_client(config_path: &CStr) {
    let options = Options {
        struct_size: size_of::<Options>(),
        config_path: config_path.as_ptr(),
        user_data_and_callbacks: [0; 6],
        shard_count: 0,
        request_timeout_ms: 100_000,
        client_index: 0,
        receive_regions: [0; 3],
        standalone_config_and_callbacks: [0; 3],
    };
    let [mut context, mut event_loop, mut session, mut payload, mut watch]: [Handle; 5] = [null_mut(); 5];
    check_status(seqlink_open_context(&options, &mut context));
    check_status(seqlink_attach_loop(context, 0, &mut event_loop));
    let outcome = Outcome::default();
    let user_data = &outcome as *const Outcome as Handle;

    assert_eq!(seqlink_open_session(context, null(), &mut session), INVALID_ARGUMENT);
    assert_eq!(get_error_message(), "seqlink_open_session: peer_name is NULL");
    check_status(seqlink_open_session(context, b"daemon.0\0".as_ptr().cast(), &mut session));
    let data: Vec<u8> = (0..200_000).map(|index| (index % 251) as u8).collect();
    let buffer = Box::into_raw(Box::new(data.clone()));
    check_status(seqlink_wrap_buffer(Bytes::from_slice(&*buffer), drop_buffer, buffer.cast(), &mut payload));
    let request = Message {
        struct_size: size_of::<Message>(),
        payload: Bytes(null(), 0),
        shared_payload: payload,
        header: Bytes::from_slice(b"e"),
        metadata: Bytes(null(), 0),
        channel: 0,
        min_map_epoch: 0,
    };
    check_status(seqlink_start_call(session, &request, u64::MAX, record_reply, user_data, null_mut()));
    seqlink_free_payload(payload);
    assert!(wait_for_outcome(event_loop, &outcome).1 == data);

    let key = Bytes::from_slice(b"client.c/rust");
    check_status(seqlink_put_value(context, key, Bytes::from_slice(&data), record_result, user_data));
    let version = wait_for_outcome(event_loop, &outcome).0;
    check_status(seqlink_watch_prefix(context, key, version - 1, record_change, user_data, &mut watch));
    assert_eq!(wait_for_outcome(event_loop, &outcome).1, b"client.c/rust");
    seqlink_free_watch(watch);
    check_status(seqlink_get_value(context, key, record_result, user_data));
    assert!(wait_for_outcome(event_loop, &outcome).1 == data);

    seqlink_free_session(session);
    check_status(seqlink_detach_loop(event_loop));
    check_status(seqlink_close_context(context));
}

fn main() {
    let config_path = CString::new(std::env::args().nth(1).expect("usage: client CONFIG")).unwrap();
    unsafe { run_client(&config_path) }
}
