#pragma once

// A backup's folder has a `manifest`, and a file for each object, stripe and checkpoint that this
// lists. Such a file is immutable, and ends with a checksum of its name and bytes.

#include <absl/functional/function_ref.h>
#include <xxhash.h>

#include <filesystem>

#include "backup/messages.h"
#include "env/os/descriptor.h"

namespace tidecp::backup {

std::string object_name(ObjectId object);
std::string log_name(ObjectId object);
std::vector<std::string> names_in(const Manifest& manifest);

// The cluster that a folder belongs to, as of its last backup. It follows the Manifest in format 2.
struct Owner {
  Lineage lineage;
  std::vector<std::string> addresses;
  ledger::Milestone milestone;
};

// Any threads may use it, each for its own files. Its calls throw kIo or kFull.
class Folder {
 public:
  enum class Use : uint8_t { kRead, kWrite };
  using Sink = absl::FunctionRef<void(BytesView)>;

  // A file that has its name only once it is finished.
  class Writer;

  // For kWrite it makes the folder. Throws kConflict if another command's use rules this one out.
  Folder(const std::filesystem::path& path, Use use);

  const std::filesystem::path& path() const { return path_; }

  // Nothing if there is none. Throws kCorrupt.
  std::optional<Manifest> manifest() const;

  // Of the manifest, which must exist. For format 1 it is as much as that tells.
  Owner owner() const;

  // Call it before a run looks at any file. All that the run writes is dated to this moment, so the
  // next one also answers for whatever happened meanwhile.
  void begin_run() { run_began_at_ = std::filesystem::file_time_type::clock::now(); }

  // When the run began that wrote the manifest. Nothing if there is none.
  std::optional<std::filesystem::file_time_type> last_run_at() const;

  // Whether a file has so many bytes, and nothing but that run has written to it since then.
  bool seems_unchanged(const std::string& name, uint64_t bytes) const;

  // Gives a file's bytes to the sink. Throws kCorrupt, perhaps only after the last of them, if it
  // is missing, cut short or damaged.
  void read(const std::string& name, Sink sink) const;

  // Makes all files durable, replaces the manifest, and then deletes the files that it does not
  // list.
  void commit(const Manifest& manifest, const std::optional<Owner>& owner);

  // Deletes the files that neither the folder's manifest nor this one lists.
  void prune(const Manifest& next);

 private:
  using ManifestFile = std::pair<Manifest, wire::Added<std::optional<Owner>>>;

  ManifestFile read_manifest() const;

  class Checksum {
   public:
    explicit Checksum(std::string_view name);
    void add(BytesView bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }
    Bytes digest() const;

   private:
    std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_;
  };

  const std::filesystem::path path_;
  const os::Descriptor descriptor_;
  std::optional<std::filesystem::file_time_type> run_began_at_;
};

class Folder::Writer {
 public:
  Writer(const Folder& folder, const std::string& name);
  ~Writer();

  void append(BytesView bytes);
  void finish(absl::FunctionRef<void()> before_naming = [] {});

 private:
  const std::string path_;
  const std::optional<std::filesystem::file_time_type> date_;
  const os::Descriptor file_;
  Checksum checksum_;
  uint64_t unsynced_bytes_ = 0;
};

}  // namespace tidecp::backup
