// confine PROFILE PROGRAM...: runs a program with some system calls refused.
//   container  unshare, userfaultfd and CAP_SYS_PTRACE, as under Docker's default profile
//   no_moves   UFFDIO_MOVE and process_madvise, as on Debian 12's own kernel
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <string_view>
#include <vector>

int main(int /*argc*/, char** argv) {
  constexpr unsigned kMove = 0xc028aa05;
  std::vector<sock_filter> rules{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  const auto refuse = [&](unsigned value, unsigned error) {
    rules.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, value, 0, 1));
    rules.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | error));
  };
  if (std::string_view(argv[1]) == "container") {
    ::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0);
    refuse(SYS_unshare, EPERM);
    refuse(SYS_userfaultfd, EPERM);
  } else {
    refuse(SYS_process_madvise, EBADF);
    rules.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_ioctl, 0, 3));
    rules.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args) + 8));
    refuse(kMove, EINVAL);
  }
  rules.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW));
  const sock_fprog filter{static_cast<unsigned short>(rules.size()), rules.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0) ::execvp(argv[2], &argv[2]);
  return 126;
}
