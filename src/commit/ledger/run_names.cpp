#include "commit/ledger/run_names.hpp"

#include <utf8proc.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>

#include <cstdlib>
#include <memory>
#include <ranges>

#include "base/text.hpp"
#include "commit/ledger/ledger.hpp"

namespace cairn::commit {
namespace {

/// An accent may be typed as part of its letter or after it. Text that is not UTF-8 is taken for ASCII.
std::string in_one_case_and_form(std::string_view text) {
  utf8proc_uint8_t* mapped = nullptr;
  utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &mapped,
               static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_CASEFOLD));
  const std::unique_ptr<void, decltype(&std::free)> owner(mapped, &std::free);
  return owner ? static_cast<const char*>(owner.get())
               : boost::to_lower_copy(std::string(text), std::locale::classic());
}

}  // namespace

std::string folded_name(std::string_view run) {
  std::string visible;
  for (const char byte : in_one_case_and_form(run)) {
    if (static_cast<unsigned char>(byte) <= ' ' || byte == '\x7f' || byte == '"' || byte == '\'') continue;
    visible += byte;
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
  // With no run, a question is about the cluster.
  if (run.empty() || !ledger.run(run).attempts.empty()) return;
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
