#include "commit/ledger/run_names.hpp"

#include <utf8proc.h>

#include <boost/algorithm/string/erase.hpp>

#include <cstdlib>
#include <memory>
#include <ranges>

#include "base/text.hpp"
#include "commit/ledger/ledger.hpp"

namespace cairn::commit {
namespace {

/// An accent may be typed as part of its letter or after it. Bytes that are not UTF-8 stay as they are.
std::string with_accents_composed(const std::string& text) {
  const std::unique_ptr<void, decltype(&std::free)> composed(
      utf8proc_NFC(reinterpret_cast<const utf8proc_uint8_t*>(text.c_str())), &std::free);
  return composed ? static_cast<const char*>(composed.get()) : text;
}

}  // namespace

std::string folded_name(std::string_view run) {
  std::string visible;
  for (const char byte : with_accents_composed(std::string(run))) {
    if (static_cast<unsigned char>(byte) <= ' ' || byte == '\x7f' || byte == '"' || byte == '\'') continue;
    visible += byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte - 'A' + 'a') : byte;
  }
  // What editors and web pages add: a byte order mark, other spaces, a soft hyphen, and curly quotes.
  for (const char* mark :
       {"\ufeff", "\u00a0", "\u200b", "\u202f", "\u3000", "\u00ad", "\u2018", "\u2019", "\u201c", "\u201d"})
    boost::erase_all(visible, mark);
  std::string folded;
  for (const auto part : std::views::split(visible, '/')) {
    const std::string_view word(part.begin(), part.end());
    if (!word.empty() && word != ".") folded.append(word).push_back('/');
  }
  return folded;
}

void check_spelling(const Ledger& ledger, const Grant& caller, const std::string& run) {
  if (!ledger.run(run).attempts.empty()) return;
  for (auto [near, end] = ledger.spellings().equal_range(folded_name(run)); near != end; ++near) {
    const Ledger::Run& other = ledger.run(near->second);
    if ((other.readable.empty() && other.open.empty()) || !caller.allows(Access::read, near->second))
      continue;
    fail(Errc::refused,
         "the name {} differs from that of run {} only in how it is typed; give that run's name exactly, or "
         "choose one that differs more",
         quote(run), quote(near->second));
  }
}

void check_spelling(const Ledger& ledger, const Grant& caller, const Query& query) {
  std::visit(
      [&](const auto& question) {
        if constexpr (requires { question.run; }) check_spelling(ledger, caller, question.run);
      },
      query);
}

}  // namespace cairn::commit
