#include "base/local_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "base/packet.h"

namespace ff {
namespace {

int new_socket(int flags) {
  return check_system(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "socket");
}

// Calls bind or connect. An address holds only 107 bytes, so a longer one names the folder by a
// descriptor. That is the thread's, since /proc/self has none once the first thread has ended.
int at_path(decltype(&::connect) call, int fd, const std::filesystem::path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string name = path;
  FileDescriptor folder;
  if (name.size() >= sizeof(address.sun_path)) {
    folder = FileDescriptor(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (folder.get() < 0) return -1;
    name = fmt::format("/proc/thread-self/fd/{}/{}", folder.get(), path.filename().string());
  }
  name.copy(address.sun_path, sizeof(address.sun_path) - 1);
  return call(fd, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

// As recv, for the next message's first byte. It stands in for poll, which fails in a process that
// has set its limit on open files to 0, as sandboxes do.
ssize_t peek(int fd) {
  char first = 0;
  const ssize_t length = recv(fd, &first, 1, MSG_PEEK | MSG_DONTWAIT);
  return length < 0 && errno == ECONNRESET ? 0 : length;
}

bool is_readable_within(int fd, Nanos timeout_ns) {
  pollfd readable{fd, POLLIN};
  const timespec wait{timeout_ns / kSecond, timeout_ns % kSecond};
  const int ready = ppoll(&readable, 1, &wait, nullptr);
  if (ready >= 0) return ready > 0;
  if (errno != EINTR) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(timeout_ns, kMillisecond)));
  }
  return peek(fd) >= 0;
}

}  // namespace

LocalSocket LocalSocket::listen(const std::filesystem::path& path) {
  LocalSocket result(new_socket(0));
  const std::string what = fmt::format("can't listen on {}", path.string());
  unlink(path.c_str());
  check_system(at_path(::bind, result.fd_.get(), path), what, FF_UNAVAILABLE);
  check_system(chmod(path.c_str(), 0666), what);
  check_system(::listen(result.fd_.get(), SOMAXCONN), what);
  return result;
}

std::optional<LocalSocket> LocalSocket::connect(const std::filesystem::path& path) {
  LocalSocket result(new_socket(SOCK_NONBLOCK));
  if (at_path(::connect, result.fd_.get(), path) < 0) return std::nullopt;
  return result;
}

LocalSocket::FileId LocalSocket::file_at(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return {status.st_dev, status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

std::optional<LocalSocket> LocalSocket::accept() const {
  while (true) {
    const int fd = accept4(fd_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
    if (fd >= 0) return LocalSocket(fd);
    if (has_hung_up()) return std::nullopt;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));  // Out of descriptors, for now.
  }
}

bool LocalSocket::send(std::string_view bytes, std::span<const int> files) const {
  return send_packet(fd_.get(), std::as_bytes(std::span(bytes)), files);
}

bool LocalSocket::send_patiently(std::string_view bytes) const {
  while (!send(bytes)) {
    if (has_hung_up()) return false;
    pollfd writable{fd_.get(), POLLOUT | POLLRDHUP};
    poll(&writable, 1, -1);
  }
  return true;
}

bool LocalSocket::wait(Nanos timeout_ns) const {
  const Nanos start = clock_now();
  for (Nanos left = std::max<Nanos>(timeout_ns, 0); left >= 0;
       left = timeout_ns - std::max<Nanos>(clock_now() - start, 1)) {
    if (is_readable_within(fd_.get(), left)) return true;
  }
  return false;
}

std::optional<LocalSocket::Packet> LocalSocket::receive(Nanos timeout_ns) const {
  if (!wait(timeout_ns)) return std::nullopt;
  Packet packet{std::string(kMaxMessageBytes, '\0')};
  packet.bytes.resize(
      receive_packet(fd_.get(), std::as_writable_bytes(std::span(packet.bytes)), &packet.files));
  if (packet.bytes.empty()) return std::nullopt;
  return packet;
}

bool LocalSocket::has_hung_up() const {
  pollfd state{fd_.get(), POLLRDHUP};
  const int ready = poll(&state, 1, 0);
  return ready >= 0 ? ready > 0 : peek(fd_.get()) == 0;
}

pid_t LocalSocket::peer() const {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(fd_.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? peer.pid : 0;
}

void LocalSocket::shut_down() const { shutdown(fd_.get(), SHUT_RDWR); }

}  // namespace ff
