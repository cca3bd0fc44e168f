package seed

import (
	"bytes"
	"encoding/json"
	"regexp"
)

// backupVersion is the one form of the backup file's data that there is.
const backupVersion = 1

// backupTag opens the data in a backup file, which is a web page.
var backupTag = regexp.MustCompile(`<script\s[^<>]*\bid="kestrel-backup"[^<>]*>`)

// Read reads a backup file that the web wallet made, or a text with only the words in it.
func Read(file []byte) (*Seed, error) {
	if !bytes.Contains(file, []byte("<")) {
		return Parse(string(file))
	}
	// The page's own code may mention the tag too, with no JSON after it.
	for _, tag := range backupTag.FindAllIndex(file, -1) {
		var data struct {
			Version int    `json:"version"`
			Words   string `json:"words"`
		}
		err := json.NewDecoder(bytes.NewReader(file[tag[1]:])).Decode(&data)
		if err != nil {
			continue
		}
		if data.Version != backupVersion {
			return nil, BadWords.With("the backup file is of version %d, which this program cannot read; give its words instead", data.Version)
		}
		return Parse(data.Words)
	}
	return nil, BadWords.With("this page is not a backup file, or is damaged: it holds no words")
}
