//! Network namespaces, each with one TUN device through which all its packets come and go.
//!
//! Every address is within 127.0.0.0/8, so nodes need no `--insecure` to listen on it.

use std::ffi::{c_int, c_uint};
use std::fs::{self, File};
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::ioctl::{IntegerSetter, Opcode, Updater, ioctl, opcode};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub const CANNOT: &str = "cannot make the network that this workload's `[network]`, `link` or `vanish` needs\n\
    hint: that takes iproute2 and /dev/net/tun, and either root or user namespaces; in Docker, pass `--privileged`";

/// The runner's own address. The other machines' follow it, within a /17.
pub const RUNNER: Ipv4Addr = Ipv4Addr::new(127, 0, 128, 1);
const DEVICE: &str = "wire";

/// If this process may not make namespaces, it starts again in a user namespace, where it may. One
/// that has threads cannot enter that in any other way.
pub fn claim_rights() -> Result<()> {
    if leave_network() != Err(Errno::PERM) {
        return Ok(());
    }
    let as_root = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--"]);
        unshare
    };
    let trial =
        as_root().args(["unshare", "--net", "true"]).output().context("cannot run `unshare`")?;
    ensure!(trial.status.success(), "{}", String::from_utf8_lossy(&trial.stderr).trim_end());
    Err(as_root().arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec().into())
}

/// Moves this thread into a new, empty namespace.
#[expect(
    unsafe_code,
    reason = "rustix has no safe form, since one flag can invalidate descriptors"
)]
fn leave_network() -> rustix::io::Result<()> {
    // SAFETY: that flag is `FILES`.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
}

pub struct Namespace(File);

impl Namespace {
    /// Moves this thread into a new namespace, and returns that with its device. The runner's keeps
    /// the rest of loopback for itself, since etcd is there.
    pub fn create(address: Ipv4Addr) -> Result<(Self, File)> {
        leave_network()?;
        let device = open_tun().context("cannot use /dev/net/tun")?;
        fs::write("/proc/sys/net/ipv4/conf/all/route_localnet", "1")?;
        let routes = match address {
            RUNNER => format!(
                "address add {address}/32 dev {DEVICE} scope link
                 route add 127.0.128.0/17 dev {DEVICE} src {address} table local"
            ),
            _ => format!(
                "address del 127.0.0.1/8 dev lo
                 address add 127.0.0.1/32 dev lo
                 address add {address}/8 dev {DEVICE} scope link"
            ),
        };
        ip(&format!("link set lo up\nlink set {DEVICE} up mtu 1500 txqueuelen 10000\n{routes}\n"))?;
        Ok((Self::current()?, device))
    }

    fn current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    /// The sockets and processes that `work` makes stay inside.
    pub fn within<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let before = Self::current()?;
        self.enter()?;
        let result = work();
        before.enter().and(result)
    }

    pub fn enter(&self) -> Result<()> {
        Ok(move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// How another process can name it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    pub fn holds(&self, pid: u32) -> Result<bool> {
        Ok(fs::metadata(format!("/proc/{pid}/ns/net"))?.ino() == self.0.metadata()?.ino())
    }
}

fn ip(orders: &str) -> Result<()> {
    let mut ip = Command::new("ip");
    let mut ip =
        ip.args(["-batch", "-"]).stdin(Stdio::piped()).spawn().context("cannot run `ip`")?;
    ip.stdin.take().expect("piped").write_all(orders.as_bytes())?;
    ensure!(ip.wait()?.success(), "`ip` failed");
    Ok(())
}

/// A device that hands over up to 64 KiB of a TCP stream at once, behind a virtio header.
#[expect(unsafe_code, reason = "a TUN device is set up only by ioctl")]
fn open_tun() -> Result<File> {
    // From linux/if_tun.h.
    const SET_INTERFACE: Opcode = opcode::write::<c_int>(b'T', 202);
    const SET_OFFLOAD: Opcode = opcode::write::<c_uint>(b'T', 208);
    const TUN_NO_PI_VNET_HDR: u16 = 0x0001 | 0x1000 | 0x4000;
    const CSUM_TSO4: usize = 0x01 | 0x02;

    let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let device = rustix::fs::open("/dev/net/tun", flags, Mode::empty())?;
    let mut request = [0; 40];
    request[..DEVICE.len()].copy_from_slice(DEVICE.as_bytes());
    request[16..18].copy_from_slice(&TUN_NO_PI_VNET_HDR.to_ne_bytes());
    // SAFETY: the first takes a `struct ifreq`, which is 40 bytes, and the second an integer.
    unsafe {
        ioctl(&device, Updater::<SET_INTERFACE, [u8; 40]>::new(&mut request))?;
        ioctl(&device, IntegerSetter::<SET_OFFLOAD>::new_usize(CSUM_TSO4))?;
    }
    Ok(device.into())
}
