#include "tools/ingest/read/unpacker.h"

#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr BytesView kGzipMagic = "\x1f\x8b";
constexpr BytesView kZstdMagic = "\x28\xb5\x2f\xfd";
constexpr BytesView kZstdSkipMagic = "\x50\x2a\x4d\x18";  // pzstd begins with such a frame.

// Many readers want only a file's first lines, so the steps begin small.
size_t room_after(uint64_t unpacked) { return std::clamp<uint64_t>(unpacked, 8 << 10, 256 << 10); }

// ISA-L unpacks about three times as fast as zlib. Its own reading of a header forgets its place
// when the header comes in parts, so that is done here.
class Gzip final : public Unpacker {
 public:
  bool unpack(Bytes& packed, Bytes& out) override {
    if (!state_) {
      packed.erase(0, packed.find_first_not_of('\0'));  // Padding, which gzip allows.
      if (packed.empty()) return false;
      begin_member();
    }
    const size_t old = out.size();
    const size_t given = packed.size();
    out.resize(old + room_after(unpacked_));
    state_->next_in = reinterpret_cast<uint8_t*>(packed.data());
    state_->avail_in = given;
    state_->next_out = reinterpret_cast<uint8_t*>(&out[old]);
    state_->avail_out = out.size() - old;
    int result = header_ ? isal_read_gzip_header(state_.get(), &*header_) : ISAL_DECOMP_OK;
    if (result == ISAL_DECOMP_OK) {
      header_.reset();
      result = isal_inflate(state_.get());
    }
    out.resize(out.size() - state_->avail_out);
    unpacked_ += out.size() - old;
    packed.erase(0, given - state_->avail_in);
    if (result < 0) {
      throw Error(Code::kCorrupt, "its gzip data is damaged: {}",
                  header_                             ? "a header cannot be read"
                  : result == ISAL_INCORRECT_CHECKSUM ? "its checksum is wrong"
                                                      : "it cannot be unpacked");
    }
    if (state_->block_state == ISAL_BLOCK_FINISH) state_.reset();
    return packed.size() < given || out.size() > old;
  }

  bool is_in_member() const override { return state_ != nullptr; }
  std::string_view name() const override { return "gzip"; }

 private:
  void begin_member() {
    state_ = std::make_unique_for_overwrite<inflate_state>();
    isal_inflate_init(state_.get());
    state_->crc_flag = ISAL_GZIP_NO_HDR_VER;
    isal_gzip_header_init(&header_.emplace());
  }

  uint64_t unpacked_ = 0;
  std::unique_ptr<inflate_state> state_;    // Only inside a member.
  std::optional<isal_gzip_header> header_;  // Until it has been read.
};

class Zstd final : public Unpacker {
 public:
  bool unpack(Bytes& packed, Bytes& out) override {
    if (packed.empty() && !has_more_) return false;
    const size_t old = out.size();
    out.resize(old + room_after(unpacked_));
    ZSTD_inBuffer input{packed.data(), packed.size(), 0};
    ZSTD_outBuffer output{out.data(), out.size(), old};
    const size_t result = ZSTD_decompressStream(context_.get(), &output, &input);
    out.resize(output.pos);
    unpacked_ += out.size() - old;
    packed.erase(0, input.pos);
    if (ZSTD_isError(result) != 0) {
      throw Error(Code::kCorrupt, "its zstd data is damaged: {}", ZSTD_getErrorName(result));
    }
    is_in_member_ = result != 0;
    has_more_ = is_in_member_ && output.pos == output.size;
    return input.pos > 0 || output.pos > old;
  }

  bool is_in_member() const override { return is_in_member_; }
  std::string_view name() const override { return "zstd"; }

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  bool is_in_member_ = false;
  uint64_t unpacked_ = 0;
  bool has_more_ = false;  // The last call had no room for all its text.
};

}  // namespace

bool Unpacker::may_become_magic(BytesView start) {
  return std::ranges::any_of(std::array{kGzipMagic, kZstdMagic, kZstdSkipMagic}, [&](auto magic) {
    return start.size() < magic.size() && magic.starts_with(start);
  });
}

std::unique_ptr<Unpacker> Unpacker::of(BytesView start) {
  if (start.starts_with(kGzipMagic)) return std::make_unique<Gzip>();
  if (start.starts_with(kZstdMagic) || start.starts_with(kZstdSkipMagic)) {
    return std::make_unique<Zstd>();
  }
  return nullptr;
}

}  // namespace tidecp::ingest
