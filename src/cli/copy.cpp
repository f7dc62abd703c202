// fairfetch put and get.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <numeric>
#include <optional>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "base/types.h"
#include "cli/command.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBatchBytes = 256 * kBlockBytes;
constexpr std::uint64_t kCacheBlocks = 4096;
constexpr std::uint64_t kHintedBlocks = 1024;  // Ahead of the batch that is being read.
// One thread has too few writes in flight, and none while it reads the file.
constexpr std::size_t kMaxWriters = 4;
constexpr std::size_t kCoresPerWriter = 4;

struct CopyArguments {
  std::string region;
  std::string file;
  std::uint32_t node = 0;
  bool seal = false;
};

// Opening /dev/stdout again would fail for a socket, or for a pipe that another user made.
bool is_standard(const std::string& name, std::string_view device) {
  return name == "-" || name == device;
}

// Stops short only at the end of the file. With no offset, it reads on from the last place.
std::size_t read_fully(int fd, std::span<std::byte> buffer, const std::string& name,
                       off_t offset = -1) {
  std::size_t done = 0;
  while (done < buffer.size()) {
    const iovec rest{&buffer[done], buffer.size() - done};
    const off_t from = offset < 0 ? offset : offset + static_cast<off_t>(done);
    const ssize_t got = check_system(preadv2(fd, &rest, 1, from, 0), name);
    if (got == 0) break;
    done += got;
  }
  return done;
}

void write_fully(int fd, Bytes bytes, const std::string& name) {
  while (!bytes.empty())
    bytes = bytes.subspan(check_system(write(fd, bytes.data(), bytes.size()), name));
}

// Calls copy(blocks, buffer, length) for each batch. Only `length` bytes are within the region.
template <typename Copy>
void for_each_batch(std::uint64_t size_bytes, std::size_t threads, const Copy& copy) {
  parallel_for((size_bytes + kBatchBytes - 1) / kBatchBytes, threads, [&](std::size_t batch) {
    thread_local std::vector<std::byte> buffer(kBatchBytes);
    const std::uint64_t offset = batch * kBatchBytes;
    const std::size_t length = std::min<std::uint64_t>(kBatchBytes, size_bytes - offset);
    std::vector<std::uint64_t> blocks((length + kBlockBytes - 1) / kBlockBytes);
    std::iota(blocks.begin(), blocks.end(), offset / kBlockBytes);
    copy(blocks, std::span(buffer).first(blocks.size() * kBlockBytes), length);
  });
}

// A file of known length. A pipe, or a file in /proc, is first copied to a temporary one.
class Input {
 public:
  explicit Input(std::string name)
      : name_(std::move(name)),
        file_(check_system(
            is_standard(name_, "/dev/stdin") ? dup(STDIN_FILENO) : open(name_.c_str(), O_RDONLY),
            name_)) {
    struct stat found {};
    check_system(fstat(file_.get(), &found), name_);
    size_bytes_ = found.st_size;
    if (!S_ISREG(found.st_mode) || size_bytes_ == 0 || lseek(file_.get(), 0, SEEK_CUR) != 0)
      spool();
  }

  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

  void copy_to(const fairfetch::Region& region) const {
    const std::size_t threads =
        std::clamp<std::size_t>(usable_cores() / kCoresPerWriter, 1, kMaxWriters);
    for_each_batch(size_bytes_, threads,
                   [&](const auto& blocks, std::span<std::byte> buffer, std::size_t length) {
                     const auto offset = static_cast<off_t>(blocks.front() * kBlockBytes);
                     if (read_fully(file_.get(), buffer.first(length), name_, offset) != length) {
                       fail(FF_INVALID, "{} got shorter while it was being read", name_);
                     }
                     std::ranges::fill(buffer.subspan(length), std::byte{0});
                     region.write(blocks, buffer);
                   });
  }

 private:
  void spool() {
    std::string path = fs::temp_directory_path() / "fairfetch-put-XXXXXX";
    FileDescriptor copy(check_system(mkstemp(path.data()), path));
    unlink(path.c_str());
    std::vector<std::byte> buffer(kBatchBytes);
    size_bytes_ = 0;
    while (const std::size_t got = read_fully(file_.get(), buffer, name_)) {
      write_fully(copy.get(), std::span(buffer).first(got), path);
      size_bytes_ += got;
    }
    file_ = std::move(copy);
  }

  std::string name_;
  FileDescriptor file_;
  std::uint64_t size_bytes_ = 0;
};

// Leaves the target as it was until commit(). A device or a pipe is written directly.
class Output {
 public:
  explicit Output(std::string name) : name_(std::move(name)) {
    if (is_standard(name_, "/dev/stdout")) {
      file_ = FileDescriptor(check_system(dup(STDOUT_FILENO), name_));
      return;
    }
    const fs::file_status old = fs::status(name_);
    if (fs::exists(old) && !fs::is_regular_file(old)) {
      file_ = FileDescriptor(check_system(open(name_.c_str(), O_WRONLY | O_APPEND), name_));
      return;
    }
    if (fs::exists(old)) check_system(access(name_.c_str(), W_OK), name_);
    target_ = fs::weakly_canonical(fs::absolute(name_));
    std::string draft = target_.parent_path() / ".fairfetch-get-XXXXXX";
    file_ = FileDescriptor(check_system(mkstemp(draft.data()), name_));
    draft_ = draft;
    const mode_t mask = umask(0);
    umask(mask);
    fchmod(file_.get(), fs::exists(old) ? static_cast<mode_t>(old.permissions()) : 0666 & ~mask);
  }
  ~Output() {
    if (!draft_.empty()) unlink(draft_.c_str());
  }
  Output(const Output&) = delete;
  Output& operator=(const Output&) = delete;

  void append(Bytes bytes) const { write_fully(file_.get(), bytes, name_); }
  void commit() {
    if (draft_.empty()) return;
    check_system(fsync(file_.get()), name_);
    check_system(rename(draft_.c_str(), target_.c_str()), name_);
    draft_.clear();
    sync_name(file_.get(), target_);
  }

 private:
  std::string name_;
  fs::path target_;
  std::string draft_;
  FileDescriptor file_;
};

fairfetch::Job attach(const CopyArguments& arguments, const char* name) {
  return fairfetch::Job({.node = arguments.node,
                         .name = name,
                         .cache_blocks = kCacheBlocks,
                         .prefetch = FF_PREFETCH_OFF});
}

std::optional<fairfetch::Region> open_if_there(const fairfetch::Job& job, const std::string& name) {
  try {
    return job.open(name);
  } catch (const Error& error) {
    if (error.status() != FF_NOT_FOUND) throw;
    return std::nullopt;
  }
}

void put(const CopyArguments& arguments) {
  const Input input(arguments.file);
  const fairfetch::Job job = attach(arguments, "put");
  // In place where it can be, so that programs that have the region open see the new bytes.
  const auto old = arguments.seal ? std::nullopt : open_if_there(job, arguments.region);
  if (old && old->info().kind == FF_REGION_SHARED && old->info().size_bytes == input.size_bytes()) {
    input.copy_to(*old);
    return;
  }
  const fairfetch::Region region =
      job.create(arguments.region, {.size_bytes = input.size_bytes(),
                                    .kind = arguments.seal ? FF_REGION_SEALED : FF_REGION_SHARED,
                                    .replace = 1});
  input.copy_to(region);
  arguments.seal ? region.seal() : region.publish();
}

void get(const CopyArguments& arguments) {
  const fairfetch::Region region = attach(arguments, "get").open(arguments.region);
  catch_interrupts();  // So that the unfinished file is removed.
  Output output(arguments.file);
  const ff_region_info info = region.info();
  std::uint64_t hinted = kBatchBytes / kBlockBytes;
  for_each_batch(info.size_bytes, 1,
                 [&](const auto& blocks, std::span<std::byte> buffer, std::size_t length) {
                   throw_if_interrupted();
                   std::vector<std::uint64_t> ahead;
                   while (hinted < std::min(blocks.back() + kHintedBlocks, info.blocks))
                     ahead.push_back(hinted++);
                   region.hint(ahead);
                   region.read(blocks, buffer);
                   output.append(buffer.first(length));
                 });
  output.commit();
}

void add_copy(CLI::App& app) {
  auto arguments = std::make_shared<CopyArguments>();
  const auto add = [&](const char* name, const char* description,
                       void (*run)(const CopyArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("REGION", arguments->region, "NAME, or TENANT/NAME")->required();
    command->add_option("FILE", arguments->file, "A file, or - for standard input or output")
        ->required();
    command->add_option("--node", arguments->node, "The agent to go through. Default: 0");
    return command->callback([arguments, run] { run(*arguments); });
  };
  add("put", "Copy a file into a region, creating or overwriting it", put)
      ->add_flag("--seal", arguments->seal, "Make it read-only, which makes it faster to read");
  add("get", "Copy a region to a file", get);
}

const Command kCopy(add_copy);

}  // namespace
}  // namespace ff
