#include "tools/ingest/unpacker.h"

#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <array>

#include "base/error.h"

namespace tidecp::ingest {
namespace {

constexpr BytesView kGzipMagic = "\x1f\x8b";
constexpr BytesView kZstdMagic = "\x28\xb5\x2f\xfd";
constexpr BytesView kZstdSkipMagic = "\x50\x2a\x4d\x18";  // pzstd begins with such a frame.

// A thousand small files may be open at once, so each gets no more room than it needs.
size_t room_for(BytesView packed) {
  return 8 * std::clamp<size_t>(packed.size(), 4 << 10, 128 << 10);
}

class Gzip final : public Unpacker {
 public:
  Gzip() { check(inflateInit2(&stream_, MAX_WBITS + 16) == Z_OK, "zlib starts"); }
  Gzip(const Gzip&) = delete;
  ~Gzip() override { inflateEnd(&stream_); }

  bool unpack(Bytes& packed, Bytes& out) override {
    if (!is_in_member_) {
      packed.erase(0, packed.find_first_not_of('\0'));  // Padding, which gzip allows.
      if (packed.empty()) return false;
      inflateReset(&stream_);
    }
    const size_t old = out.size();
    out.resize(old + room_for(packed));
    stream_.next_in = reinterpret_cast<Bytef*>(packed.data());
    stream_.avail_in = packed.size();
    stream_.next_out = reinterpret_cast<Bytef*>(&out[old]);
    stream_.avail_out = out.size() - old;
    const int result = inflate(&stream_, Z_NO_FLUSH);
    out.resize(out.size() - stream_.avail_out);
    packed.erase(0, packed.size() - stream_.avail_in);
    is_in_member_ = result != Z_STREAM_END;
    if (result != Z_OK && result != Z_STREAM_END && result != Z_BUF_ERROR) {
      throw Error(Code::kCorrupt, "its gzip data is damaged: {}", stream_.msg ? stream_.msg : "");
    }
    return result != Z_BUF_ERROR;
  }

  bool is_in_member() const override { return is_in_member_; }
  std::string_view name() const override { return "gzip"; }

 private:
  z_stream stream_{};
  bool is_in_member_ = false;
};

class Zstd final : public Unpacker {
 public:
  bool unpack(Bytes& packed, Bytes& out) override {
    if (packed.empty() && !has_more_) return false;
    const size_t old = out.size();
    out.resize(old + room_for(packed));
    ZSTD_inBuffer input{packed.data(), packed.size(), 0};
    ZSTD_outBuffer output{out.data(), out.size(), old};
    const size_t result = ZSTD_decompressStream(context_.get(), &output, &input);
    out.resize(output.pos);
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
