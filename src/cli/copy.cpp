// fairfetch put and get.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <csignal>
#include <cstring>
#include <numeric>

#include "base/byte_layout.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "base/types.h"
#include "cli/command.h"
#include "cli/draft.h"
#include "cli/npy_rows.h"
#include "runtime/control/crypto.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBatchBlocks = 256;
constexpr std::size_t kBatchBytes = kBatchBlocks * kBlockBytes;
constexpr std::uint64_t kCacheBlocks = 4096;
constexpr std::uint64_t kHintedBlocks = 1024;  // Ahead of the batch that is being read.
// One thread has too few writes in flight, and none while it reads the file.
constexpr std::size_t kMaxWriters = 4;
constexpr std::size_t kCoresPerWriter = 4;
constexpr int kMaxLinks = 40;  // As in Linux.

struct CopyArguments {
  std::string region;
  std::string file;
  std::uint32_t node = 0;
  bool seal = false;
  std::size_t row_bytes = 0;
};

// What a name on the command line leads to.
struct Place {
  std::string name;
  fs::path path;              // With no link in it, unless it ends in a descriptor of a process.
  FileDescriptor descriptor;  // If that is this process. Opening its file again would start at
                              // another offset, and fail for a socket or for another user's pipe.
};

// Call it before opening anything, which might take the number of a descriptor that is closed.
Place find_place(const std::string& name, int standard) {
  if (name == "-") return {name, {}, FileDescriptor(check_system(dup(standard), name))};
  fs::path path = fs::absolute(name);
  for (int links = 0; links < kMaxLinks; ++links) {
    const fs::path folder = fs::weakly_canonical(path.parent_path());
    path = folder / path.filename();
    if (folder.filename() == "fd" && folder.string().starts_with("/proc/")) {
      if (!fs::is_symlink(path)) fail(FF_INVALID, "{}: that descriptor is not open", name);
      if (!path.string().starts_with(fs::canonical("/proc/self").string() + "/"))
        return {name, path};
      return {name, path, FileDescriptor(check_system(dup(std::stoi(path.filename())), name))};
    }
    if (!fs::is_symlink(path)) return {name, path};
    path = folder / fs::read_symlink(path);
  }
  fail(FF_INVALID, "{}: too many levels of symbolic links", name);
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

// Some of a region's blocks, and the part of the file that they hold.
struct Batch {
  std::vector<std::uint64_t> blocks;
  std::span<std::byte> buffer;  // As large as the blocks.
  std::span<std::byte> bytes;   // Its start, as large as that part.
  std::uint64_t offset = 0;
  ByteLayout layout;

  // Turns the bytes into blocks.
  void add_padding() const {
    std::ranges::fill(buffer.subspan(bytes.size()), std::byte{0});
    for (std::size_t i = blocks.size(); layout.is_padded() && i-- > 0;) {
      const auto block = buffer.subspan(i * kBlockBytes, kBlockBytes);
      std::memmove(block.data(), part(i).data(), part(i).size());
      std::ranges::fill(block.subspan(part(i).size()), std::byte{0});
    }
  }
  void drop_padding() const {
    for (std::size_t i = 0; layout.is_padded() && i < blocks.size(); ++i) {
      std::memmove(part(i).data(), &buffer[i * kBlockBytes], part(i).size());
    }
  }
  // Where a block's bytes lie while there is no padding.
  [[nodiscard]] std::span<std::byte> part(std::size_t i) const {
    const std::uint64_t start = layout.start_of(blocks[i]);
    return buffer.subspan(start - offset, layout.start_of(blocks[i] + 1) - start);
  }
};

template <typename Copy>
void for_each_batch(const fairfetch::Region& region, std::size_t threads, const Copy& copy) {
  const ff_region_info info = region.info();
  const ByteLayout layout(region.block_bytes(), region.first_block_bytes());
  parallel_for((info.blocks + kBatchBlocks - 1) / kBatchBlocks, threads, [&](std::size_t number) {
    thread_local std::vector<std::byte> buffer(kBatchBytes);
    const std::uint64_t first = number * kBatchBlocks;
    Batch batch{.offset = layout.start_of(first), .layout = layout};
    batch.blocks.resize(std::min(kBatchBlocks, info.blocks - first));
    std::iota(batch.blocks.begin(), batch.blocks.end(), first);
    batch.buffer = std::span(buffer).first(batch.blocks.size() * kBlockBytes);
    batch.bytes = batch.buffer.first(
        std::min(layout.start_of(first + kBatchBlocks), info.size_bytes) - batch.offset);
    copy(batch);
  });
}

// A file of known length. A pipe, or a file in /proc or /sys, is first copied to a temporary one.
class Input {
 public:
  explicit Input(Place place) : name_(std::move(place.name)), file_(std::move(place.descriptor)) {
    if (file_.get() < 0) file_ = FileDescriptor(check_system(open(name_.c_str(), O_RDONLY), name_));
    struct stat found {};
    check_system(fstat(file_.get(), &found), name_);
    size_bytes_ = found.st_size;
    const bool is_made_up = found.st_blocks == 0 && found.st_size <= getpagesize();
    if (!S_ISREG(found.st_mode) || is_made_up || lseek(file_.get(), 0, SEEK_CUR) != 0) spool();
  }

  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // Those of a .npy file, or else of bare rows of the stated size. 0 if it is neither.
  [[nodiscard]] std::size_t row_bytes(std::size_t stated) const {
    std::string start(kMaxNpyHeaderBytes, '\0');
    start.resize(read_fully(file_.get(), std::as_writable_bytes(std::span(start)), name_, 0));
    const std::size_t found = npy_row_bytes(start, size_bytes_);
    if (stated == 0 || stated == found) return found;
    if (found != 0) {
      fail(FF_INVALID, "{} is a .npy file with rows of {} bytes, not {}", name_, found, stated);
    }
    if (size_bytes_ % stated != 0) {
      fail(FF_INVALID, "{} has {} bytes, which are not whole rows of {}", name_, size_bytes_,
           stated);
    }
    return stated;
  }

  void copy_to(const fairfetch::Region& region) const {
    const std::size_t threads =
        std::clamp<std::size_t>(usable_cores() / kCoresPerWriter, 1, kMaxWriters);
    for_each_batch(region, threads, [&](const Batch& batch) {
      const auto offset = static_cast<off_t>(batch.offset);
      if (read_fully(file_.get(), batch.bytes, name_, offset) != batch.bytes.size()) {
        fail(FF_INVALID, "{} got shorter while it was being read", name_);
      }
      batch.add_padding();
      region.write(batch.blocks, batch.buffer);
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

// Leaves the target as it was until commit(). A descriptor, a device or a pipe is written directly.
class Output {
 public:
  explicit Output(Place place)
      : name_(std::move(place.name)),
        target_(std::move(place.path)),
        file_(std::move(place.descriptor)) {
    if (file_.get() >= 0) return;
    struct stat old {};
    const bool exists = lstat(target_.c_str(), &old) == 0;
    if (exists && !S_ISREG(old.st_mode)) {
      file_ = FileDescriptor(check_system(open(name_.c_str(), O_WRONLY | O_APPEND), name_));
      return;
    }
    if (exists) check_system(access(name_.c_str(), W_OK), name_);
    const fs::path draft = target_.parent_path() / fmt::format(".fairfetch-get-{:x}", random_id());
    file_ = make_draft(draft, target_, name_);
    draft_ = draft;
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

// The name changes hands last, so whatever stops a `put`, readers find one whole file.
void put(const CopyArguments& arguments) {
  const Input input(find_place(arguments.file, STDIN_FILENO));
  const std::size_t row_bytes = input.row_bytes(arguments.row_bytes);
  const fairfetch::Job job = attach(arguments, "put");
  const fairfetch::Region region =
      job.create_hidden(arguments.region,
                        {.size_bytes = input.size_bytes(),
                         .kind = arguments.seal ? FF_REGION_SEALED : FF_REGION_SHARED,
                         .replace = 1},
                        arguments.seal ? 0 : row_bytes);
  input.copy_to(region);
  arguments.seal ? region.seal() : region.publish();
}

void get(const CopyArguments& arguments) {
  Place place = find_place(arguments.file, STDOUT_FILENO);
  const fairfetch::Region region = attach(arguments, "get").open(arguments.region);
  // So that the unfinished file is removed.
  catch_interrupts();
  std::signal(SIGXFSZ, SIG_IGN);
  Output output(std::move(place));
  const ff_region_info info = region.info();
  std::uint64_t hinted = kBatchBlocks;
  for_each_batch(region, 1, [&](const Batch& batch) {
    throw_if_interrupted();
    std::vector<std::uint64_t> ahead;
    while (hinted < std::min(batch.blocks.back() + kHintedBlocks, info.blocks))
      ahead.push_back(hinted++);
    region.hint(ahead);
    region.read(batch.blocks, batch.buffer);
    batch.drop_padding();
    output.append(batch.bytes);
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
  CLI::App* command = add("put", "Copy a file into a region, creating or replacing it", put);
  command->add_flag("--seal", arguments->seal, "Make it read-only, which makes it faster to read");
  command
      ->add_option("--row-bytes", arguments->row_bytes,
                   "The file is bare rows of this size: keep each within one block")
      ->check(CLI::Range(std::size_t{1}, kBlockBytes));
  add("get", "Copy a region to a file", get);
}

const Command kCopy(add_copy);

}  // namespace
}  // namespace ff
