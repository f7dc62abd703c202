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

// Calls bind or connect. An address holds only 107 bytes, so it names the folder by a descriptor.
int at_path(decltype(&::connect) call, int fd, const std::filesystem::path& path) {
  const FileDescriptor folder(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (folder.get() < 0) return -1;
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "/proc/self/fd/{}/{}",
                   folder.get(), path.filename().string());
  return call(fd, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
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
  pollfd readable{fd_.get(), POLLIN};
  for (Nanos left = std::max<Nanos>(timeout_ns, 0); left >= 0;
       left = timeout_ns - std::max<Nanos>(clock_now() - start, 1)) {
    const timespec wait{left / kSecond, left % kSecond};
    if (ppoll(&readable, 1, timeout_ns == kNever ? nullptr : &wait, nullptr) > 0) return true;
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
  return poll(&state, 1, 0) > 0;
}

void LocalSocket::shut_down() const { shutdown(fd_.get(), SHUT_RDWR); }

}  // namespace ff
