// A server's place in its directory, from its start to its last save.
//
// A folder can be emptied, restored or given to another process while a server runs. So the server
// leaves a note there, and never deletes or replaces data that it has not taken over.
#pragma once

#include "runtime/server/saved_data.h"

namespace ff {

class SavedFile {
 public:
  SavedFile(const std::filesystem::path& directory, ServerOptions options);

  [[nodiscard]] const std::filesystem::path& path() const { return file_; }

  // As load_server. It comes first.
  std::unique_ptr<Server> load(Network& network);
  // The map names this incarnation, so the file that was loaded can never be resumed from again. It
  // is deleted if the map gave the server its roles, and otherwise set aside. Failures are logged.
  void settle(bool has_resumed);
  // For a server that gets no calls. Returns where its data is. Throws as save_server does.
  std::filesystem::path save(const Server& server);

 private:
  // DIRECTORY/server-N.owner.
  struct Note {
    std::uint64_t owner = 0;  // The incarnation that last started here.
    // The data that it found, and the later incarnations that held that and stopped before joining.
    std::uint64_t resumes = 0;
    std::vector<std::uint64_t> unjoined;

    FF_FIELDS(owner, resumes, unjoined)
  };
  // Tells a file from a later one with its name.
  using Stamp = std::array<std::int64_t, 3>;

  // Empty if it is missing or can't be read.
  [[nodiscard]] Note read_note() const;
  [[nodiscard]] std::optional<Stamp> stamp() const;
  [[nodiscard]] bool is_in_place() const { return own_ && own_ == stamp(); }
  [[nodiscard]] bool has_lost_its_place() const;

  const ServerOptions options_;
  const std::filesystem::path file_;
  const std::filesystem::path note_file_;
  std::uint64_t noted_owner_ = 0;  // The one before, if the note could not be written.
  std::optional<Stamp> own_;       // Of the file that it loaded or wrote.
  bool is_settled_ = false;
};

}  // namespace ff
